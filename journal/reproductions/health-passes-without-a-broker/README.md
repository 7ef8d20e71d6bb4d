wrong answer

# `verdict health --wait` succeeds before any broker has registered

- **Trigger:** a new cluster whose controllers start before its brokers.
- **Expected:** the command waits.
- **Observed:** it prints "Healthy.", and a following `topic create` fails.

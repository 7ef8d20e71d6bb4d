false refusal

# A metadata leader that receives nothing marks healthy brokers as down

- **Trigger:** the metadata leader is also one of three brokers, and its inbound traffic is held.
- **Expected:** it marks no other broker as down.
- **Observed:** it does so before it resigns, in some of the rounds. Its successor can commit that, and writes then get `NO_QUORUM`.

# Reproductions

Independent testers wrote these scripts. Each directory shows one bug on real processes, and its README describes the bug as it was found.
A script exits with 1 while its bug exists, with 0 without it, and with 2 if its harness fails. `CONTROL=1` leaves the trigger out.
Codes such as G19 number the testers' list of the manual's promises.

```sh
export VERDICT_HOME=DIRECTORY                          # an unpacked distribution
export RELEASE_0_4_HOME=DIRECTORY VERDICT_RELEASE_0_4=DIRECTORY   # release 0.4.0, from .ci/build-previous-release
export VERDICT_KAFKA_CLIENTS=DIRECTORY                 # filled by .ci/install-kafka-clients
export VERDICT_MINIO=DIRECTORY                         # filled by .ci/install-minio
export VERDICT_POSTGRESQL=$(.ci/install-postgresql)
journal/reproductions/NAME/run.sh
```

The Spring and JDBC cases take the libraries from the local Maven repository, so run `mvn install -DskipTests` first. Several cases are races, so one pass proves little.

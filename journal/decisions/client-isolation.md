# Isolating the client's libraries

**Problem.** The README's program failed with `NoClassDefFoundError` on kafka-clients 4.1 to 4.3, because the client used
internal classes that 4.4 had moved. Under Spring Boot 3.5 it also got Netty 4.1, and it needs 4.2.

| Option | Result |
|---|---|
| Rewrite what is internal: varints, four codecs' framing, SCRAM, JAAS parsing, `ssl.*` | Not built: it duplicates security code that Kafka maintains |
| Shade all of kafka-clients | Not built: `ProducerRecord` and `Serializer` must be the application's classes |
| Shade Netty, Agrona and seven of Kafka's packages | Chosen. The jar has 5.2 MB, and `jdeps` shows only public Kafka classes used by Verdict's own |

The copied packages contain unused classes that still refer to other internals. So `.ci/check-packaging` runs every used
path (TLS, SCRAM, the codecs, epoll) on each minor version from 3.9 to 4.4. Three classes cross the boundary and are not
relocated: `ConfigException`, `Password` and `TimestampType`.

Shading takes about 14 s, so it has its own module outside `-Dquick`. A merged sources jar was dropped, because it
bundled Netty's sources; `verdict-client-core` has the client's.

Serializers' properties are accepted by prefix. Passing on every unknown name, as Kafka does, would let a mistyped
`transactional.id` turn off fencing silently.

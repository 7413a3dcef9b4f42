# The value mapping of new tasks

**Problem.** Release 0.1.0 mapped every value twice: once to check for missing primitives, and once for the value. The check still had holes ([K44](bugs/K44.md)) and false
errors ([T-present-primitive](bugs/T-present-primitive.md)), sets kept a hash order that could differ between JVMs ([N10](bugs/N10.md)), and a `ZonedDateTime` input booked an hour late.

**Decision.** A task's first step records `mapping_version`. Version 1 has these rules, and the package `legacy` keeps the four earlier mappings for tasks in flight.

- A primitive is a creator parameter, which Jackson checks, or has an accessor that tells a declared default from 0. Other types are refused when the step is requested.
- Sets and maps have the order of their JSON.
- Inputs, signals, local values and results have the zone ID, as in RFC 9557. Request bodies and a plan's input stay RFC 3339.

## Beans

| Option | Result |
|---|---|
| Refuse every primitive that is not a creator parameter | The least code. It would suspend every task with an ordinary bean or a Lombok builder, whose check was already right |
| Keep the second pass for such types | Keeps the holes of K44 |
| **Check in the mapping pass, and refuse what cannot be checked** | Refuses a non-static inner class, and a setter or builder method with neither a getter nor a field of its name |

The wrappers that had [changed other mappings](bugs/T-strict-mapping.md) now apply only to classes with primitives. `MappingDifferentialTest` compares the result with plain Jackson
on every sample and mutation: five of its types are refused.

Limits:

- A subtype that only a class name in the JSON or a custom deserializer selects is refused when its value is read, so after the effect.
- A property with a getter counts as a second view of another, and is not checked, if all fields of its type belong to other properties.

## Cost

One process without a socket ran rounds of 5,000 `TripTask`s with 15 calls and 1 KB payloads, on four cores of a busy machine. The figures are the whole process's,
in rounds 10 to 14 of three alternating runs.

| Code | Median µs a call | Range | Allocated KB a call |
|---|---|---|---|
| With the mapping of 0.1.0 | 36.1 | 34.1 to 40.4 | 31 |
| **Shipped** | 21.9 | 19.3 to 26.8 | 9 to 11 |
| 86bc872, which checks no primitive | 20.5 | 18.9 to 22.7 | 10 |

Before a reader was cached for each type and `UtcInstantSerializer` was added, a busier series gave 40.1, 25.9 and 22.1 µs.

Parsers share one table of keys, which [N8](bugs/N8.md) had removed because keys may be data. It is replaced after 256 KiB of JSON, so it is no larger than that of one such
document, and a worker also drops it every 200 ms.

## Zones

[The first attempt](bugs/T-zoned-input.md) was undone for three reasons. Now `OffsetDateTime` and `Instant` ignore a zone ID, and a relayed `ZonedDateTime` is written without it.
What remains is accepted, because a wrong time is worse: an input that is read as text has the zone ID, and a start that a client repeats across its own upgrade is a conflict.

## Workers of 0.1.0

They do not know `mapping_version`, and would replay a new task with the lenient mapping. Setting the three old flags too was rejected: the order of sets would still differ.
The upgrade stops them with the servers.

# K44: a missing amount became 0, and a time lost its zone

New tasks have [another mapping](../value-mapping.md), which closes the open cases below. Their tests now pass for it, or expect the type to be refused.
A task that 0.1.0 began must replay with what it has read, so they stay open there. These tests of `RequiredPrimitivesTest` are expected to fail, and replace those that are named below:

- `taskInFlightRefusesAMissingAmountWhoseSetterHasNoField`, `taskInFlightRefusesAMissingAmountInANonStaticInnerClass` and `taskInFlightKeepsTheZoneOfATimeInItsInput`.
- `refusesAMissingAmountThatIsStoredInAnotherObjectBesideAFieldOfItsType`, which concerns new tasks too. Its getter and setter look like a second view of the other field.
  Checking every such property in a class with a further private field was rejected: it would suspend tasks whose complete replies 0.1.0 reads.

- **Found by** a review of the code's assumptions about Jackson.
- **Symptom.** A missing or null primitive became 0 or false. A `ZonedDateTime` kept only its offset, so adding a day across a
  clock change gave a wrong time. An omitted reply body was an empty `JsonPayload`.
- **Cause.** Jackson's defaults, and a check for omitted bodies that ran only after a mapping failure.
- **Fix.** A missing or null primitive and reading an omitted body are errors. Jackson checks only constructor parameters, so
  `RequiredPrimitivesModifier` checks fields, setters and builders. `ZeroChecks` tells a declared default from 0:
  - Without a getter it reads the field of that name, or else the only field of that type that no other property maps.
  - For a builder it reads the built object, or else a new builder.

  A local step's value keeps its zone; [other values](T-zoned-input.md) do not. A task's first step records which checks apply, so tasks in flight keep their mapping.
- **Test.** `ValueMappingTest`, `RequiredPrimitivesTest`.
- **Cost.** An optional property needs a boxed type. Four bytes for each task. The first version refused [some present values](T-present-primitive.md).
- **Limits.** A setter without a getter that stores its value in another object is not checked: `RequiredPrimitivesTest.refusesAMissingAmountThatASetterForwards`
  is expected to fail. Requiring every such setter would refuse types whose second setter is an alternative to the first.

## Primitives that are not checked

| Case | Why it is open | Expected failure |
|---|---|---|
| A setter that forwards its value | See the limits above. | `refusesAMissingAmountThatASetterForwards` |
| Several setters without getters, whose fields have other names | Nothing tells which field a setter assigns. A guess [refused a present 0](T-strict-mapping.md). | `refusesAMissingAmountWhoseSetterMatchesSeveralFields` |
| A field of a non-static inner class | Jackson passes the enclosing instance only to an unwrapped bean deserializer. Wrapping it [suspended valid tasks](T-strict-mapping.md). | `refusesAMissingAmountInANonStaticInnerClass` |
| A field of a `@JsonMerge` property | Jackson updates the existing object, which the check does not intercept. | `refusesAMissingPrimitiveInAMergedObject` |
| A primitive after one that is read as a type ID | The check ends at its [first failure](T-primitive-path.md). | `refusesAMissingPrimitiveAfterAPrimitiveTypeId` |

Refusing these types was rejected. 866e7f8 maps their complete documents correctly, and a refusal would suspend those tasks too, for a reply type after its effect has applied.
Any stricter check also needs a further flag in a task's first step, because a task that has read such a 0 must still replay. That was not built.

## The zone of an input, signal or result

`ValueMappingTest.zonedInputKeepsItsZone`, `zonedSignalKeepsItsZone` and `zonedResultKeepsItsZone` are expected to fail. Writing the zone was tried, and [undone](T-zoned-input.md).

No other encoding can work either. A start that an upgraded client repeats must have the same JSON value as before, or it is a conflict, and a relayed
input must stay RFC 3339. So 12:00 in Zurich and in Paris must remain the same JSON, from which no reader can recover the zone.
It would have to travel beside the value, which needs new fields in the HTTP API and the journal. Those were not built.
A property can opt in with `@JsonFormat(with = WRITE_DATES_WITH_ZONE_ID)`: `annotatedPropertyKeepsItsZoneInAnInput`.

# A nested message of gRPC leaked an address, or lost a tag to a mask

**Found by** a model tester. If a nested message began with a long string in field 4 or later, the next tag read as a digit. So a hidden address passed as a longer one, and a clean one was overwritten with its tag.

**Cause.** A nested field gave no edges until one of its tags or lengths had been a control byte, and those before were forgotten.

**Fix.** They are kept. A later control byte makes them sure, and a failed parse drops them. A field that reads both ways to its end is a tie, and a response is withheld if an address depends on one. A binary body that is called protobuf and does not parse, such as a row of delimited messages, is withheld if it has an address, also beside a digit.

**Wrong guess.** Ties were first heeded in every body of unknown format. The property test then found framed JSON and untyped text that were withheld when they came byte by byte. Now the type must say protobuf, or the body must have a control byte. With that, none of its 6,000 bodies is withheld for a tie.

**Cost.** A model tester showed that a row of delimited messages is now withheld if it names only a look-alike, such as 210.0.0.14 beside a hidden 10.0.0.14. Before, 208 of 1,250 such bodies with the hidden address leaked it. Walking the row would mend both, and was not built.

**Tests.** `Bodies.ANestedMessageThatBeginsLikeTextIsReadByItsLaterBytesOrWithheld`, `Bodies.WhatIsCalledProtobufAndIsNoneIsNotEdited`.

# A host beside its netmask became a network, and JSON rows lost their columns

**Found by** a model tester. `11.1.1.7,255.255.0.0` blocked a /16, and a row of source and destination blocked both.

**Cause.** A heading such as `netmask` needed no proof from the row. Arrays within arrays were flattened.

**Fix.** Under such a heading, an address with host bits is refused with the two ways to say what is meant. An array within an array is a row, whose columns have numbers.

**Cost.** Such files need `--column`.

**Test.** `ListFile.AHostBesideItsNetmaskIsNotWidened` and `ListFile.JsonRowsThatAreArraysKeepTheirColumns`.

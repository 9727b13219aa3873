# Networks whose length had its own field shrank to one address

**Found by** a model tester. `{"network": "11.1.0.0", "prefix_length": 16}` became a /32, as did nftables' sets and two kinds of CSV.

**Fix.** JSON uses a field that is named as a mask or prefix length. A CSV file with such a column anywhere, or a cell like `/24`, is refused with the flag that reads it. A vague name, such as `bits`, refuses the file only where it would make an exact network, since a packet's `length` is common in exports.

**Cost.** Some files that were misread are now refused.

**Test.** `ListFile.ALengthInAFieldOfItsOwnIsUsedOrAskedAbout`.

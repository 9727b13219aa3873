# A guess at the next column blocked 2.7 billion addresses

**Found by** two model testers. `--column ip` was joined with `last_ip`, and one lucky first row joined `attacker` with `victim`.

**Fix.** The next column is joined unasked only if its heading is a mask or length, or the headings are start and end and no column was named. Under first and last, or with no headings, every row must span exactly one network. Otherwise a third column must give that network's length, as DShield's does. Any other row refuses the file and names both flags.
Reading such a file as single addresses would have shrunk true ranges in silence. A mistyped netmask no longer ends a range either.

**Cost.** Uneven ranges without such headings now need `--column 1-2`.

**Tests.** `test_a_named_column_is_not_joined_with_the_next_into_a_range` and `ListFile.AGuessAtTheNextColumnWidensNoEntry`.

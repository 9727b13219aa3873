# An export that lacked a path freed its keys

**Found by** a model tester. An export of `/pay` alone freed a lost request to `/orders/17/capture` that had reached the application. At `/capture` it did not.

**Cause.** A claim's note names the last success at its path, and a key was freed unless the export lacked that success. Each id makes a new path, which has none, and nor has the first request of any kind.

**A first fix** took any segment with a digit for an id. `/shops/zenith/capture` was still freed, and ran twice. So, as another model tester showed, was a key whose last success had been pushed out of the table by other paths.

**Fix.** The burden of proof is turned round. A note also has a hash of its method and path, and a key is freed only if the export is shown to have a request with the very same:
the success that a note names, another lost request, or a success that a gateway remembers. Otherwise the operator must say `--all-paths`, and the export must then have the service's last success at that gateway. The guess about digits is gone.

**Not taken.** Demanding a success for each way of reading segments as ids. That is 2ⁿ keys in a note, and still frees the first request of its kind.

**Left.** Requests that share a path and differ in their query or body count as one kind.

**Cost.** 35 bytes in each note. Services with ids in their paths, and keys that 0.2.0 stored, need `--all-paths`.

**Tests.** In tests/faults/test_resolving.py: `ids_have_no_digit`, `where_nothing_has_succeeded` and `lacks_a_path_with_ids`. The last used to expect that `/orders/16/capture` speaks for `/orders/17/capture`, which was the guess; it now expects that only with the option.

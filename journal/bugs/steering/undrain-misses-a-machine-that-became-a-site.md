# `undrain` did nothing for a drained machine that had become a site

**Found by** a model tester. It printed "undrained", and no route appeared.

**Cause.** The name now meant the site, and the machine's own drain still held.

**Fix.** Undraining a site of one machine lifts that machine's drain too.

**Cost.** Such a site still starts drained, since a drain stays until it is lifted.

**Tests.** tests/faults/test_last_routes.py: `has_become_a_site`.

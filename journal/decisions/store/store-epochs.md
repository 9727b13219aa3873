# The store resumes in a new epoch, from one disk

Operators count the controllers in `mesh.toml`. etcd counts its members, and restarts, absences and retirements all removed some. Once the two
differed, a majority with good disks could wait for ever.

| Option | Outcome |
| --- | --- |
| Mend each removal: prove a quorum first, remove before a reload | Not built. Each closes one path, and a crash between a removal and the new member's vote stays fatal |
| Resume from the disks as before, and rebuild only if that stalls | Not built. Two mechanisms, and the rare one would be the untested one |
| The leader makes all changes of members, and invites those that wait | Not built. A leader of 0.2.0 would invite nobody, so a rolling upgrade would stop at the first controller |
| Always start the longest log alone, and let the others join | Chosen |

The danger is that of two lone members at once. So the start is a ballot among the configured controllers: a majority stop their etcd, promise the
epoch on disk, and only then show their logs. Founding is the same with empty disks, and forcing is the same without the ballot. The bridge connects only members of one epoch.

Three things follow.

- A lone member must not lead, or one disk would hold confirmed writes. With five controllers three voters are too few as well, since two of them could go on beside a new
  epoch of the other three. Absent controllers therefore get voters that never start.
- A controller that joins keeps its old data until its new log holds its own promotion.
- Terms start at the epoch's time and rise by one. They used to follow the clock, which let an abandoned store overtake the forced one.

## What spin found

`models/resume.pml` now changes members, and checks that two good disks take writes once faults end. With etcd's old members it finds both stalls of 0.2.0, and with neither
removal it finds none. It also found a loss in the first draft of this design: a controller promises epoch 2, loses its disk, and then backs a proposal for epoch 1 that was still open.
Epoch 2 later wins. A proposal now ends when any controller comes or goes. Writing the model showed a sibling, a lone member that waits for ever for a joiner who has forgotten a later promise.
It now gives up when the majority has left. The first of these relies on clocks that differ by less than the 3 s before testimony, and matters only if a disk is lost in the second between a promise and a join.

The search has three writes, and disk faults together with changes of members: 24 million states. Without pruning it had not ended at 113 million. A third write can be wrong only if it is made on
a log that lacks a confirmed one, so no other is tried.

## Cost

Every resumption copies the store to each other controller, one at a time, and a disk needs room for two copies. On one machine, a write was acknowledged 8 s after two of three
controllers started from a power cut, 10 s after a restart with the third down, and 14 s after one of two was retired.

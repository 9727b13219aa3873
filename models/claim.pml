/* The retry ledger's claim protocol (src/ledger): three voters, and two attempts at one key.
 *
 * An attempt may send its request once two voters have said yes. The property is that the two attempts never
 * both do. Any message may be delayed without bound, lost or repeated, which covers pauses and partitions. Any
 * voter may restart, and one at a time may come back with an old or empty disk.
 *
 * A release ends only its own attempt, which then never sends, so released attempts are left out. That
 * includes those that a gateway's next run releases, which it knows were never sent. The two that
 * remain are alike, so attempt 0 is the one that sends first.
 *
 * Each of these switches removes one safeguard, and must give a counterexample:
 *   FLAW_NO_MERGE     a restarted voter trusts its disk
 *   FLAW_MERGE_ONE    it merges from only one of the other two
 *   FLAW_NO_VIEWS     the owner counts a yes from a run that another voter knows to be over
 *   FLAW_EARLY_MARKS  a voter saves its place in another's log while a claim before that place could still win
 *   FLAW_TIMEOUTS     a voter drops a claim whose owner has been silent
 *   FLAW_TWO_DISKS    a second disk is lost before the first is refilled, which is past the promise
 */

#define VOTERS 3
#define ATTEMPTS 2
#ifndef RESTARTS
#define RESTARTS 2
#endif

typedef Disk {
  bool claimed[ATTEMPTS];
  bool marked  /* attempt 0 lies before the saved marks, so a merge will skip it */
};

typedef Voter {
  Disk disk;
  byte view[VOTERS];   /* the newest run that it knows of each voter, itself included; 0 for none */
  bool merged[VOTERS];
  bool voting;
  bool lacking         /* it has lost a disk and not voted since */
};

/* A yes on its way to the owner, or held by it, is the view of the voter that gave it. */
typedef Yes { byte view[VOTERS] };
typedef Attempt { bool sent; Yes yes[VOTERS] };

Voter voter[VOTERS];
Attempt attempt[ATTEMPTS];
Disk backup;  /* of voter 0; the voters are alike, so the others' disks are only kept or emptied */
byte restarts;
hidden byte i, j;

#define gave_yes(a, v) (attempt[a].yes[v].view[v] != 0)
#ifdef FLAW_NO_VIEWS
#define agree(a, v, w) true
#else
#define agree(a, v, w) (attempt[a].yes[v].view[w] == attempt[a].yes[w].view[w] && \
                        attempt[a].yes[w].view[v] == attempt[a].yes[v].view[v])
#endif
#define majority(a, v, w) (gave_yes(a, v) && gave_yes(a, w) && agree(a, v, w))

#ifdef FLAW_EARLY_MARKS
#define may_mark (voter[1].disk.claimed[0] || voter[2].disk.claimed[0])
#else
#define may_mark attempt[0].sent
#endif

#ifdef FLAW_TWO_DISKS
#define may_lose_disk true
#else
#define may_lose_disk (!voter[(me + 1) % VOTERS].lacking && !voter[(me + 2) % VOTERS].lacking)
#endif

#ifdef FLAW_NO_MERGE
#define merged_enough true
#else
#ifdef FLAW_MERGE_ONE
#define merged_enough (voter[me].merged[(me + 1) % VOTERS] || voter[me].merged[(me + 2) % VOTERS])
#else
#define merged_enough (voter[me].merged[(me + 1) % VOTERS] && voter[me].merged[(me + 2) % VOTERS])
#endif
#endif

inline copy(to, from) {
  to.claimed[0] = from.claimed[0];
  to.claimed[1] = from.claimed[1];
  to.marked = from.marked
}

inline restart() {
  restarts++;
  voter[me].voting = false;
  for (i : 0 .. VOTERS - 1) {
    voter[me].merged[i] = false;
    voter[me].view[i] = (i == me -> voter[me].view[i] + 1 : 0)
  }
}

inline start_voting() {
  voter[me].voting = true;
  voter[me].lacking = false;
  for (i : 0 .. VOTERS - 1) { voter[me].merged[i] = false }
}

/* The other voter notes our run as it hands over its log. */
inline merge_from(other) {
  voter[other].view[me] = voter[me].view[me];
  voter[me].view[other] = voter[other].view[other];
  voter[me].merged[other] = true;
  voter[me].disk.claimed[0] = voter[me].disk.claimed[0] || (voter[other].disk.claimed[0] && !voter[me].disk.marked);
  voter[me].disk.claimed[1] = voter[me].disk.claimed[1] || voter[other].disk.claimed[1]
}

/* The claim is on the disk before the yes leaves. The yes may be lost. */
inline say_yes(a) {
  atomic {
    voter[me].voting && !voter[me].disk.claimed[1 - a] ->
    voter[me].disk.claimed[a] = true;
    if
    :: !attempt[a].sent ->
       d_step { for (i : 0 .. VOTERS - 1) { attempt[a].yes[me].view[i] = voter[me].view[i] } skip }
    :: skip
    fi
  }
}

proctype vote(byte me) {
  Disk empty_disk;
end:
  do
  :: say_yes(0)
  :: say_yes(1)
  :: d_step { me == 0 && voter[me].voting && may_mark -> voter[me].disk.marked = true }
#ifdef FLAW_TIMEOUTS
  :: voter[me].disk.claimed[0] = false
#endif
  :: d_step { !voter[me].voting -> merge_from((me + 1) % VOTERS); skip }
  :: d_step { !voter[me].voting -> merge_from((me + 2) % VOTERS); skip }
  :: d_step { !voter[me].voting && merged_enough -> start_voting(); skip }
  :: d_step { me == 0 && !voter[me].lacking && restarts < RESTARTS -> copy(backup, voter[me].disk); skip }
  :: d_step { restarts < RESTARTS -> restart(); skip }
  :: d_step {
       restarts < RESTARTS && may_lose_disk ->
       restart();
       voter[me].lacking = true;
       if
       :: me == 0 -> copy(voter[me].disk, backup)
       :: else -> copy(voter[me].disk, empty_disk)
       fi;
       skip
     }
  od
}

#define wins(a) (majority(a, 0, 1) || majority(a, 0, 2) || majority(a, 1, 2))

proctype owners() {
end_first:
  d_step {
    wins(0) ->
    attempt[0].sent = true;
    for (i : 0 .. VOTERS - 1) {
      for (j : 0 .. VOTERS - 1) { attempt[0].yes[i].view[j] = 0 }
    }
    skip
  }
end_second:
  wins(1) -> assert(!attempt[0].sent)
}

init {
  atomic {
    d_step {
      for (i : 0 .. VOTERS - 1) {
        for (j : 0 .. VOTERS - 1) { voter[i].view[j] = 1 }
        voter[i].voting = true
      }
      skip
    }
    run vote(0); run vote(1); run vote(2);
    run owners()
  }
}

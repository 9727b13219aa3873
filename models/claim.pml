/* The retry ledger's claim protocol (docs/internals/ledger.md): one range of keys, and two attempts at one key.
 *
 * The range's voters change in numbered terms. The controller may open a term with any two or three of four nodes, at
 * any time, and a node hears of it as late as it can. Any node may restart, and one at a time may come back with an
 * old or empty disk. Any message may be delayed without bound, lost or repeated. The property is that the attempts
 * never both win.
 *
 * A release ends only its own attempt, which then never sends, so released attempts are left out. The two that remain
 * are alike, so the second asks in the last term, and only the first one's claim is copied. The first is even let win
 * on its term's quorum alone. Dropping a term from the roster only takes away a way to win, and is left out. So are
 * positions in logs, which the simulation has.
 *
 * Each of these switches removes one safeguard, and must give a counterexample:
 *   FLAW_NO_HISTORY   a quorum of the open term is enough
 *   FLAW_ANY_RUN      a restarted node counts as the member that it was
 *   FLAW_LATE_RUNS    "all together" takes runs that did not overlap, so that two lost disks count as one
 *   FLAW_NO_FENCE     a voter goes on voting in a term after its log was read in a later one
 *   FLAW_OLD_VOTES    an owner keeps its votes when a new term opens
 *   FLAW_NO_RESTAMP   a claim that is asked again in a later term keeps its first stamp
 *   FLAW_TIMEOUTS     a voter drops a claim whose owner has been silent
 *   FLAW_TWO_DISKS    a second disk is lost before the first is refilled, which is past the promise
 */

#define NODES 4
#define QUORUM 2
/* Two terms and two restarts take seconds. -DTERMS=3 -DRESTARTS=1 takes minutes. */
#ifdef FLAW_NO_RESTAMP
#define TERMS 3
#define RESTARTS 0
#endif
#ifndef TERMS
#define TERMS 2
#define RESTARTS 2
#endif

#define bit(node) (1 << (node))
#define count(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define max(a, b) ((a) > (b) -> (a) : (b))

typedef Node {
  byte stamp;         /* on disk: the latest term in which the first attempt is known to have asked, or 0 */
  byte complete;      /* on disk: every claim that won in a term before this one is here */
  byte fence;         /* the newest term that it has heard of, if that is later than the first attempt's */
  byte first_term     /* the first that can name its present run */
};

/* Who has been heard in one term, by the second owner or by a voter that is catching up. */
typedef Witnesses {
  byte term;
  byte heard;
  byte present;             /* those heard in a run that had begun when the term opened */
  byte members[TERMS + 1];  /* by term: those heard in the very run that was its member */
  byte complete             /* the highest among them */
};

byte newest = 1;
byte members[TERMS + 1];
Node node[NODES];
byte holds_second;  /* the nodes that have the second attempt's claim */
byte lacking;       /* the nodes that have lost a disk and not caught up since */
byte restarts;

byte first_term = 1, first_votes;
bool first_won, second_won;
Witnesses second_votes;
hidden Witnesses logs;
hidden byte i, source;

/* Every claim that won in term t is known to a witness. A member that has restarted may have lost its vote, so those
 * count only all together. */
#define covers(w, t) (t >= w.term || w.complete > t || count(w.members[t]) > count(members[t]) - QUORUM || \
                      (w.present & members[t]) == members[t])
#ifdef FLAW_NO_HISTORY
#define covers_history(w) true
#else
#define covers_history(w) (covers(w, 1) && covers(w, 2))
#endif

#ifdef FLAW_ANY_RUN
#define is_member(n, t) (members[t] & bit(n))
#else
#define is_member(n, t) ((members[t] & bit(n)) && node[n].first_term <= t)
#endif

#ifdef FLAW_LATE_RUNS
#define is_present(n, t) true
#else
#define is_present(n, t) (node[n].first_term <= t)
#endif

#ifdef FLAW_TWO_DISKS
#define may_lose_disk true
#else
#define may_lose_disk ((lacking & ~bit(me)) == 0)
#endif

#ifdef FLAW_NO_RESTAMP
#define is_news(n, new_stamp) (node[n].stamp == 0)
#else
#define is_news(n, new_stamp) (node[n].stamp < new_stamp)
#endif

inline begin(w, new_term) {
  w.term = new_term;
  w.heard = 0;
  w.present = 0;
  w.complete = 0;
  for (i : 1 .. TERMS) { w.members[i] = 0 }
}

#ifdef FLAW_NO_FENCE
#define set_fence(n) skip
#else
#define set_fence(n) node[n].fence = (!first_won && newest > first_term -> newest : 0)
#endif

inline hear(w, n) {
  w.heard = w.heard | bit(n);
  w.present = w.present | (is_present(n, w.term) -> bit(n) : 0);
  w.complete = max(w.complete, node[n].complete);
  for (i : 1 .. TERMS) { w.members[i] = (i < w.complete && i < w.term -> 0 : w.members[i] | (is_member(n, i) -> bit(n) : 0)) }
}

inline store(n, new_stamp) {
  node[n].stamp = (is_news(n, new_stamp) -> new_stamp : node[n].stamp)
}

inline restart() {
  restarts++;
  node[me].first_term = newest + 1;
  node[me].fence = 0
}

/* It reads the logs of a set of nodes, which leave out what it is sure to have. That is one step here: the second
 * attempt hears its witnesses one by one, and by the same rule. A reading that makes it no more complete only spreads
 * claims and fences, which cannot help both attempts win. */
#define is_read(sources) (source == me || (sources & bit((source + NODES - me) % NODES)))
inline catch_up(sources) {
  d_step {
    !second_won && is_member(me, newest) && node[me].complete < newest ->
    begin(logs, newest);
    for (source : 0 .. NODES - 1) { if :: is_read(sources) -> hear(logs, source) :: else fi }
    logs.complete = (covers_history(logs) -> newest : logs.complete);
    for (source : 0 .. NODES - 1) {
      if
      :: is_read(sources) && logs.complete > node[me].complete ->
         set_fence(source);
         i = (node[source].stamp >= node[me].complete -> node[source].stamp : 0);
         store(me, i)
      :: else
      fi
    }
    node[me].complete = logs.complete;
    lacking = (node[me].complete >= node[me].first_term -> lacking & ~bit(me) : lacking)
  }
}

proctype vote(byte me) {
end:
  do
  /* The claim is on the disk before the yes leaves. */
  :: d_step {
       !first_won && node[me].fence == 0 && is_member(me, first_term) && !(holds_second & bit(me)) ->
       store(me, first_term);
       first_votes = first_votes | bit(me);
       if
       :: count(first_votes) >= QUORUM ->
          first_won = true;
          first_votes = 0;
          holds_second = 0;
          for (i : 0 .. NODES - 1) { node[i].fence = 0 }
       :: else
       fi;
       assert(!first_won || !second_won)
     }
  /* Only a member of the open term stores a claim. The others just look. */
  :: d_step {
       newest == TERMS && !second_won && !(second_votes.heard & bit(me)) && node[me].stamp == 0 ->
       holds_second = holds_second | (!first_won && is_member(me, TERMS) -> bit(me) : 0);
       set_fence(me);
       hear(second_votes, me);
       if
       :: count(second_votes.members[TERMS]) >= QUORUM && covers_history(second_votes) ->
          second_won = true;
          begin(second_votes, TERMS)
       :: else
       fi;
       assert(!first_won || !second_won)
     }
#ifdef FLAW_TIMEOUTS
  :: node[me].stamp = 0
#endif
  :: catch_up(2) :: catch_up(4) :: catch_up(8) :: catch_up(6) :: catch_up(10) :: catch_up(12) :: catch_up(14)
  :: d_step { restarts < RESTARTS -> restart(); skip }
  /* The worst disk lacks both claims, and is as complete as it could have been without them. */
  :: d_step {
       restarts < RESTARTS && may_lose_disk ->
       restart();
       lacking = lacking | bit(me);
       holds_second = holds_second & ~bit(me);
       node[me].complete = (node[me].stamp != 0 && node[me].complete > node[me].stamp -> node[me].stamp : node[me].complete);
       node[me].stamp = 0
     }
  od
}

inline open_term(set) { d_step { newest++; members[newest] = set } }

proctype control() {
  /* Nodes that have been in the same terms are alike, so these are all the choices. */
  if :: open_term(7) :: open_term(3) :: open_term(11) :: open_term(9) fi;
#if TERMS > 2
  if
  :: open_term(3) :: open_term(7) :: open_term(9) :: open_term(11)
  :: members[2] == 3 || members[2] == 11 -> if :: open_term(5) :: open_term(12) :: open_term(13) fi
  :: members[2] == 9 -> if :: open_term(6) :: open_term(10) :: open_term(14) fi
  fi
#endif
}

init {
  atomic {
    d_step {
      members[1] = 7;
      second_votes.term = TERMS;
      for (i : 0 .. NODES - 1) { node[i].complete = 1 }
      skip
    }
    run vote(0); run vote(1); run vote(2); run vote(3);
    run control()
  }
end:
  do
  :: d_step {
       !first_won && first_term < newest ->
       first_term++;
       for (i : 0 .. NODES - 1) { node[i].fence = (node[i].fence > first_term -> node[i].fence : 0) }
#ifdef FLAW_OLD_VOTES
       first_votes = first_votes & members[first_term]
#else
       first_votes = 0
#endif
     }
  od
}

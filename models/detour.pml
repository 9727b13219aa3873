/*
 * Detours: src/gateway/desk.cpp, src/proxy/worker/detour.cpp and src/detour.
 *
 * A client sends a request, with or without a key, and pipelines a second behind it. It may retry the first
 * with its key at any origin and any time. Checked:
 *
 *   (1) No attempt runs twice, and no key does, unless the service repeats lost requests at their origin.
 *   (2) An attempt that its client was told did not run never runs, however late its host wakes.
 *   (3) The first request never runs after the second.
 *   (4) An answer is the one made for its request.
 *   (5) What runs at an origin holds a permit of that origin.
 *   (6) A request is never held up by its own claim, and passes through at most three gateways.
 *
 * There is no clock. Every step may be put off for ever, which covers lost frames, pauses and deaths, and a
 * gateway may give up on its host at any moment, also when the answer is on its way. The ledger is one
 * register here; claim.pml checks that it behaves as one.
 *
 * Each -DFLAW_... breaks one rule of the protocol, and must make spin find a violation.
 */
#define FIRST 0
#define BEHIND 1
#define RETRY 2
#define NOBODY 9
#define LEGS 3
#define PIPE(attempt, hops) ((attempt) * LEGS + (hops))

mtype = { answer, not_run, unknown, unclaimed, claimed, answered, lost };

bit has_key, repeats_lost;

/* The ledger. */
mtype key = unclaimed;
byte holder = NOBODY;     /* the attempt */
byte first_at = NOBODY;   /* the origin that had the key */

/* The applications. */
byte runs[3];
byte key_runs;

/* What each leg has said to the one before it, or to the client. */
mtype said[3 * LEGS];
byte said_about[3 * LEGS];

#define is_keyed (has_key && attempt != BEHIND)

inline say(what) {
  said[PIPE(attempt, hops)] = what;
  said_about[PIPE(attempt, hops)] = attempt;
  assert(hops > 0 || what != not_run || runs[attempt] == 0)
}

inline release() {
  if
  :: holds_claim -> key = (first_at == NOBODY -> unclaimed : lost); holder = NOBODY; holds_claim = 0
  :: else
  fi
}

inline choose_other() {
  if
  :: host = (origin + 1) % 3
  :: host = (origin + 2) % 3
  fi
}

/* One gateway's part in one attempt. */
proctype leg(byte attempt, origin, hops) {
  bit holds_claim, has_permit;
  byte host, pipe;

  atomic {
    assert(hops < LEGS);
    if
    :: say(not_run); goto end
    :: hops == 0 -> choose_other(); goto detour
    :: !is_keyed
#ifdef FLAW_HOST_DOES_NOT_CLAIM
    :: hops > 0
#endif
    :: is_keyed ->
      assert(holder != attempt);
      if
      :: key == answered -> say(answer); goto end
      :: key == claimed || (key == lost && !repeats_lost) -> say(not_run); goto end
      :: key == lost && repeats_lost && first_at != origin ->
        if
        :: hops < 2 -> host = first_at; goto detour
        :: say(not_run); goto end
        fi
#ifdef FLAW_REPEAT_ANYWHERE
      :: key == lost && repeats_lost -> key = claimed; holder = attempt; holds_claim = 1
#endif
      :: key == unclaimed || (key == lost && repeats_lost && first_at == origin) ->
        key = claimed; holder = attempt; holds_claim = 1
      fi
    fi
  }

  /* It waits for a permit, or finds no application. */
  atomic {
    if
    :: has_permit = 1
#ifdef FLAW_GUEST_USES_HOMES_PERMIT
    :: hops > 0
#endif
    :: release(); say(not_run); goto end
#ifdef FLAW_GUEST_GOES_ON
    :: hops > 0 -> release(); choose_other(); goto detour
#endif
#ifdef FLAW_HOME_KEEPS_CLAIM
    :: hops == 0 -> choose_other(); goto detour
#endif
    :: hops == 0 -> release(); choose_other(); goto detour
    fi
  }

  atomic {
    runs[attempt]++;
    assert(has_permit && runs[attempt] == 1 && said[PIPE(attempt, 0)] != not_run);
    assert(attempt != FIRST || runs[BEHIND] == 0);
    if
    :: is_keyed ->
      key_runs++;
      assert(key_runs == 1 || (repeats_lost && first_at == origin));
      first_at = origin
    :: else
    fi
  }
  atomic {
    if
    :: key = (holds_claim -> answered : key); say(answer)
    :: key = (holds_claim -> lost : key); say(unknown)
    fi;
    holder = (holds_claim -> NOBODY : holder);
    goto end
  }

detour:
  atomic { run leg(attempt, host, hops + 1); host = 0; pipe = PIPE(attempt, hops + 1) }
#ifdef FLAW_PIPE_NUMBERS_REPEAT
  pipe = PIPE(FIRST, hops + 1);
#endif
  atomic {
    if
    :: said[pipe] != 0 -> assert(said_about[pipe] == attempt); say(said[pipe])
    :: say(unknown)
#ifdef FLAW_SILENCE_IS_A_REFUSAL
    :: say(not_run)
#endif
#ifdef FLAW_SILENCE_IS_RETRIED
    :: _nr_pr < 5 -> choose_other(); goto detour
#endif
    fi
  }
end:
  skip
}

init {
  atomic {
    if
    :: has_key = 0
    :: has_key = 1
    :: has_key = 1; repeats_lost = 1
    fi;
    run leg(FIRST, 0, 0);
    if
    :: has_key -> run leg(RETRY, 0, 0)
    :: has_key -> run leg(RETRY, 1, 0)
    :: !has_key
    fi
  }
end:
  if
  :: said[PIPE(FIRST, 0)] == answer || said[PIPE(FIRST, 0)] == not_run
#ifdef FLAW_OPEN_AFTER_DOUBT
  :: said[PIPE(FIRST, 0)] == unknown
#endif
  fi;
  run leg(BEHIND, 0, 0)
}

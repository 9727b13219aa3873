// Measures of one voter and its store. Each works in a folder of its own under TMPDIR.
#pragma once

#include "base/files.hpp"
#include "bench/figures.hpp"

namespace seawall::bench {

inline double process_cpu_seconds() {
  return static_cast<double>(std::clock()) / CLOCKS_PER_SEC;
}

double resident_bytes();

struct VoterLoad {
  double keys_per_s = 310'000;
  double seconds = 15;
  /// With three, each also reads the others' logs.
  int seats = 1;
  /// Each is a gateway on one thread.
  int senders = 4;
  /// Over all senders. Each has a lane, and flushes as often as an Owner under load.
  int owners = 20;
  double retention_s = 8;
  double answer_retention_s = 2;
  /// The mission's answers, compressed to half. 0 stores none.
  double median_answer_bytes = 300;
};

/// Claims and outcomes over the mesh, to voters that do nothing else.
void measure_voters(const VoterLoad& load, Figures& figures);
/// Memory and look-ups, with so many keys in the index and as many full memtables as there can be.
void measure_index(std::uint64_t keys, Figures& figures);
/// From SIGKILL in mid-write to the first vote, with none of the files in the page cache.
void measure_recovery(std::uint64_t keys, Figures& figures);

/// Checks that the store in `directory` has all that the file `witness` says was confirmed, and then writes
/// on for `seconds`. Keep the witness where the cuts do not reach. Throws Error if anything is lost.
void check_and_write(const Path& directory, const Path& witness, double seconds);

}  // namespace seawall::bench

// What one part of a run found. Its size depends on the run's length, and not on how many requests it had.
#pragma once

#include "lab/checks/histogram.hpp"
#include "lab/history/records.hpp"
#include "lab/report/score.hpp"

namespace seawall::lab::checks {

/// Of some of the requests that are scored.
struct GroupCounts {
  report::Second requests;
  Histogram waits;  ///< Of those that were answered.
};
BOOST_DESCRIBE_STRUCT(GroupCounts, (), (requests, waits))

/// Every number here is the sum of the parts' numbers, and so is each entry of a list.
struct Counts {
  std::vector<GroupCounts> seconds;
  std::vector<std::uint64_t> lost_outcomes;  ///< By the second in which they were due.
  GroupCounts everyone;
  GroupCounts new_connections;
  GroupCounts established_connections;
  GroupCounts without_timestamps;
  GroupCounts small_mtu;
  GroupCounts merchants;
  std::vector<report::Second> networks;
  Histogram added_waits;

  Histogram lateness;  ///< The lab's own, in starting requests.
  std::uint64_t without_outcome = 0;

  report::Connections connections;
  report::Clients clients;
  report::Refusals refusals;
  report::Series moves;
  std::vector<report::Series> received;  ///< By origin.
  std::vector<report::Series> received_from_bots;
};
BOOST_DESCRIBE_STRUCT(Counts, (),
                      (seconds, lost_outcomes, everyone, new_connections, established_connections,
                       without_timestamps, small_mtu, merchants, networks, added_waits, lateness,
                       without_outcome, connections, clients, refusals, moves, received, received_from_bots))

/// The connections that one site fault, announcement change or shift displaced. Those that sent only to dead
/// sites count neither way.
struct Displaced {
  double at_s = 0;
  std::string cause;
  std::uint64_t cases = 0;
  std::uint64_t lost = 0;
  std::string example;  ///< One that was lost.
  std::vector<std::string> evidence;
};
BOOST_DESCRIBE_STRUCT(Displaced, (), (at_s, cause, cases, lost, example, evidence))

struct Summary {
  history::Setup setup;  ///< With the part's number as its machine.
  std::vector<std::string> invalid_because;
  std::optional<report::Trouble> trouble;
  report::Promises promises;
  std::vector<Displaced> displaced;
  Counts counts;
  /// Only in the first part: the figures that do not depend on single requests.
  std::optional<report::Report> report;
};
BOOST_DESCRIBE_STRUCT(Summary, (), (setup, invalid_because, trouble, promises, displaced, counts, report))

void add_counts(Counts& sum, const Counts& part);

void write_summary(const Summary& summary, const Path& file);
/// Throws InputError.
Summary read_summary(const Path& file);

}  // namespace seawall::lab::checks

// A run's records in memory. DIR/history has them in one file for each process that recorded.
#pragma once

#include <boost/mp11.hpp>
#include <span>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "base/files.hpp"
#include "lab/history/records.hpp"

namespace seawall::lab::history {

using Record =
    std::variant<Setup, Milestone, ClockReading, LabFailure, ModelledScore, Fault, Announcement, SiteLoad,
                 InternetState, ClientPacket, Leak, Scanned, Knock, Request, Attempt, Connection, Receipt,
                 BotActivity, RuleWrite, ProbeRound, NodeUsage, CpuUsage, Bans, Demand, Arrival, Coverage>;

/// The record as one line of JSON, without the newline.
std::string to_line(const Record& record);

/// Records by kind, each kind in order of time.
class History {
 public:
  /// Reads the output directories of one run's machines, and puts all times on the first machine's clock.
  static History load(std::span<const Path> directories);

  /// Call sort() after the last.
  void add(Record record);
  void sort();

  template <class Kind>
  [[nodiscard]] const std::vector<Kind>& all() const {
    return std::get<std::vector<Kind>>(records_);
  }

  /// Whether every machine's records are here, with no gap.
  [[nodiscard]] bool is_whole() const {
    return gaps.empty() && std::ssize(all<Setup>()) == all<Setup>().front().machines;
  }

  /// What is missing from the record, in words.
  std::vector<std::string> gaps;
  /// How far times from two machines can be apart that were really the same.
  Duration clock_error{};

 private:
  template <class Kind>
  using List = std::vector<Kind>;
  boost::mp11::mp_transform<List, boost::mp11::mp_rename<Record, std::tuple>> records_;
};

}  // namespace seawall::lab::history

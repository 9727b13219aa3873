// Writes the scenario's rules through the operator's API: first the initial ones, then a steady stream of
// adds, replacements and deletes, in calls that each wait for their acknowledgement.
#pragma once

#include <atomic>
#include <condition_variable>
#include <thread>

#include "http/api.hpp"
#include "lab/history/recorder.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/traffic/markers.hpp"

namespace seawall::lab::traffic {

constexpr std::string_view kChurnedList = "lab";

/// Posts to /v1/rules/changes. A status of 0 means that no answer came.
using PostChanges = std::function<http::Response(const http::Query& query, const std::string& body)>;

class RuleChurn {
 public:
  /// Starts writing the initial rules. Each writing thread calls `connect` once.
  RuleChurn(const scenario::Rules& rules, std::vector<Prefix> space, Random random,
            std::function<PostChanges()> connect, Markers& markers, history::Recorder& recorder,
            int machines = 1);
  ~RuleChurn();

  /// Whether the initial rules are acknowledged. Throws if they were refused.
  [[nodiscard]] bool is_ready() const;
  void start(Instant zero);
  /// Starts no more writes.
  void stop();
  [[nodiscard]] std::uint64_t acknowledged_changes() const { return acknowledged_changes_; }

 private:
  struct Batch {
    history::RuleWrite write;
    std::string body;
  };
  struct LiveRule {
    std::uint32_t address = 0;
    std::uint8_t length = 32;
    std::uint16_t udp_port = 0;  ///< 0 for a rule without conditions.
    bool drops = true;
  };

  Batch first_batch();
  std::optional<Batch> next_batch();
  void append_markers(Batch& batch);
  void append_change(std::string& body);
  void append_new_rule(std::string& body);
  static void append_line(std::string& body, std::string_view verb, const LiveRule& rule);
  void submit(const PostChanges& post, Batch batch);
  /// Returns false if it was stopped instead.
  bool pause(Duration length);

  scenario::Rules rules_;
  std::vector<Prefix> space_;
  std::function<PostChanges()> connect_;
  Markers& markers_;
  history::Recorder& recorder_;
  double writes_per_s_;
  size_t writer_count_;
  std::atomic<std::uint64_t> acknowledged_changes_ = 0;

  std::mutex turn_;  // held by the one thread that waits for the next write's time, and guards what follows
  Random random_;
  std::vector<LiveRule> live_;
  Instant next_write_;
  double changes_owed_ = 0;

  mutable std::mutex mutex_;
  std::condition_variable stopping_;
  bool stopped_ = false;
  std::string refusal_;
  std::vector<std::jthread> writers_;
};

}  // namespace seawall::lab::traffic

// Tells the supervisor, in batches, which flows a shard opens and closes, and learns when the sites have been
// told.
#pragma once

#include <deque>

#include "flows/directory/changes.hpp"
#include "flows/shard.pb.h"
#include "flows/shard_end.hpp"

namespace seawall::flows {

class FlowReporter {
 public:
  explicit FlowReporter(mesh::Mesh& mesh) : mesh_(mesh) {}

  /// Changes wait for flush(). Ids must rise.
  void open(FlowId id, const packet::Flow& flow, std::uint32_t cookie) {
    append_change(pending_, true, flow, cookie);
    last_opened_ = id;
  }
  /// For one that the supervisor has published already. Those come first.
  void inherit(FlowId id) { last_opened_ = last_published_ = id; }
  void close(const packet::Flow& flow, std::uint32_t cookie) { append_change(pending_, false, flow, cookie); }

  void flush() {
    if (pending_.empty()) return;
    Batch& batch = unpublished_.emplace_back(Batch{.last_opened = last_opened_});
    batch.report.set_number(++last_number_);
    batch.report.set_changes(std::exchange(pending_, {}));
    send(batch.report);
  }
  /// For when messages may have been lost. The supervisor ignores a batch that it has had.
  void send_again() {
    for (const Batch& batch : unpublished_) send(batch.report);
  }
  void send(const shard::Report& report) {
    mesh_.send_message(mesh_.self(), mesh::Topic::flows, as_bytes(report.SerializeAsString()));
  }

  void note_published(std::uint64_t number) {
    for (; !unpublished_.empty() && unpublished_.front().report.number() <= number; unpublished_.pop_front())
      last_published_ = unpublished_.front().last_opened;
  }
  [[nodiscard]] bool is_published(FlowId id) const { return id <= last_published_; }

 private:
  struct Batch {
    shard::Report report;
    FlowId last_opened;
  };

  mesh::Mesh& mesh_;
  std::string pending_;
  std::deque<Batch> unpublished_;
  std::uint64_t last_number_ = 0;
  FlowId last_opened_;
  FlowId last_published_;
};

}  // namespace seawall::flows

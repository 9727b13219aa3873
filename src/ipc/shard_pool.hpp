// The supervisor's end of its shards. It keeps a fixed number of processes running: one that dies is replaced
// at once, and one that stays silent is killed.
#pragma once

#include <memory>

#include "base/process.hpp"
#include "ipc/channel.hpp"
#include "ipc/shard_id.hpp"

namespace seawall::ipc {

class ShardPool {
 public:
  using Handler = std::function<void(size_t index, Message&)>;
  using ShardHandler = std::function<void(ShardId)>;

  /// The processes start when the loop runs. Each must call open_channel() on its standard input.
  ShardPool(Loop& loop, std::vector<std::string> command, size_t size);
  ~ShardPool();

  /// A process has been started. Send it all that it needs: nothing that was sent before reaches it.
  void on_start(ShardHandler handler) { start_handlers_.push_back(std::move(handler)); }
  /// A process has ended, and all its messages have been delivered. Its successor starts after this.
  void on_exit(ShardHandler handler) { exit_handlers_.push_back(std::move(handler)); }
  void on_receive(Subject subject, Handler handler);
  /// A stopped shard is killed sooner than a hung one, unless that would lose the outcomes of its requests.
  void spare_if(std::function<bool(size_t index)> has_requests) { has_requests_ = std::move(has_requests); }

  /// Dropped while that shard has no process.
  void send(size_t index, Subject subject, std::string_view bytes, const std::vector<int>& descriptors = {});
  void broadcast(Subject subject, std::string_view bytes);
  /// Sends now, and not at the end of the loop's turn.
  void flush();

  [[nodiscard]] size_t size() const { return slots_.size(); }
  /// Of its latest process.
  [[nodiscard]] ShardId id(size_t index) const;
  /// Whether it has a process that has finished starting.
  [[nodiscard]] bool is_ready(size_t index) const;
  [[nodiscard]] size_t ready_count() const;
  /// Whether all are ready, and none has fallen silent.
  [[nodiscard]] bool all_answer() const;
  /// -1 while it has no process.
  [[nodiscard]] pid_t pid(size_t index) const;
  [[nodiscard]] size_t backlog_bytes(size_t index) const;
  [[nodiscard]] std::uint64_t deaths() const { return deaths_; }

 private:
  struct Slot;

  void start(Slot& slot, Instant now);
  void tend(Slot& slot, Instant now);
  void send_heartbeats();

  Loop& loop_;
  std::vector<std::string> command_;
  std::vector<ShardHandler> start_handlers_;
  std::vector<ShardHandler> exit_handlers_;
  std::function<bool(size_t)> has_requests_ = [](size_t) { return false; };
  std::array<Handler, static_cast<size_t>(Subject::count)> handlers_;
  std::vector<std::unique_ptr<Slot>> slots_;
  std::uint64_t deaths_ = 0;
  Ticker heartbeats_;
};

/// In a shard's process: its end of the channel, which answers heartbeats, and stops the loop when the
/// supervisor has gone. The shard counts as ready once its loop runs.
std::unique_ptr<Channel> open_channel(Loop& loop, UniqueFd socket);

}  // namespace seawall::ipc

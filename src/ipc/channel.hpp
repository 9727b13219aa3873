// Messages between a gateway's supervisor and one of its shards, over a Unix stream. They arrive once and in
// order, and neither end ever blocks on the other. Both ends are the same program file, so no format needs a
// version.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/loop.hpp"
#include "base/unique_fd.hpp"

namespace seawall::ipc {

/// Which component a message is for. Each has a half at both ends, and a format of its own.
enum class Subject : std::uint8_t {
  heartbeat,
  config,
  mesh,
  flows,
  admission,
  proxy,
  body_trials,
  handover,
  count
};

struct Message {
  Subject subject{};
  std::string bytes;
  std::vector<UniqueFd> descriptors;
};

/// For a message that is one plain struct.
template <class Struct>
std::string_view bytes_of(const Struct& value) {
  static_assert(std::is_trivially_copyable_v<Struct>);
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

template <class Struct>
Struct from_bytes(std::string_view bytes) {
  Struct value{};
  bytes.copy(reinterpret_cast<char*>(&value), sizeof value);
  return value;
}

/// The two ends of a new channel.
std::pair<UniqueFd, UniqueFd> make_socket_pair();

class Channel {
 public:
  using Handler = std::function<void(Message&)>;

  /// `on_close` is called when the other process has gone and all that it sent has been delivered. No handler
  /// may destroy the channel.
  Channel(Loop& loop, UniqueFd socket, std::function<void()> on_close);

  /// What is sent in one turn of the loop leaves together. The other end gets copies of a few descriptors.
  void send(Subject subject, std::string_view bytes, const std::vector<int>& descriptors = {});
  /// Sends now what it can.
  void flush();
  /// Waits until all has left, or the other process has gone.
  void send_all();

  /// A subject has one handler. Messages without one are dropped.
  void on_receive(Subject subject, Handler handler);
  void on_close(std::function<void()> handler) { on_close_ = std::move(handler); }
  /// For start-up, before the loop runs: blocks until a message of this subject comes. The others wait for
  /// their handlers. Throws if the other process has gone.
  Message await(Subject subject);

  /// Bytes that wait here because the other process is behind.
  [[nodiscard]] size_t backlog_bytes() const;

 private:
  struct Outgoing {
    std::string bytes;
    std::vector<UniqueFd> descriptors;
    size_t sent = 0;
  };

  void receive();
  void split_input();
  void deliver();

  Loop& loop_;
  UniqueFd socket_;
  std::function<void()> on_close_;
  std::array<Handler, static_cast<size_t>(Subject::count)> handlers_;
  std::deque<Outgoing> outgoing_;
  bool flush_is_coming_ = false;
  std::string input_;
  std::deque<UniqueFd> received_descriptors_;
  std::deque<Message> inbox_;
  bool is_open_ = true;
  Timer retry_;
  std::optional<ReadWatch> watch_;
  Lifetime lifetime_;
};

}  // namespace seawall::ipc

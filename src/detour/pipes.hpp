// One shard's byte pipes to shards at other gateways. A pipe carries one request and its answer. Its reader
// gets a prefix of what was written, and is told whether that was all. Nothing is ever sent twice.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "detour/detour.pb.h"

namespace seawall::detour {

/// How far a writer may run ahead of its reader.
constexpr size_t kWindowBytes = size_t{256} << 10;

/// The other end of a shard's pipes, as a Parcel names it.
struct Link {
  std::uint64_t peer = 0;
  bool is_host = false;  ///< This end.

  auto operator<=>(const Link&) const = default;
};

class Pipes;

class Pipe {
 public:
  Pipe(Pipes& pipes, Link link, std::uint64_t id);
  Pipe(const Pipe&) = delete;
  Pipe& operator=(const Pipe&) = delete;
  ~Pipe() { close(); }

  /// Both return how many bytes they moved.
  size_t read(std::span<char> into);
  size_t write(std::string_view bytes);
  /// wire::Frame describes these six.
  void say_confirmed(bool is_confirmed);
  [[nodiscard]] std::optional<bool> confirmed() const { return confirmed_; }
  void say_shortage();
  bool take_shortage() { return std::exchange(has_shortage_, false); }
  void add_trailer(std::string name, std::string value);
  std::vector<wire::Trailer> take_trailers() { return std::exchange(trailers_, {}); }
  /// All has been written.
  void finish();
  /// What was written is still delivered. A host names its refusal, if it has made one.
  void close(std::string_view refusal = {});

  /// Whether the other end has written all that it meant to. Some may still be unread.
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  /// Whether either end has closed, or the link has broken. What had arrived can still be read.
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  /// Whether anything has come from the other end. A host says a word as soon as it has the opening.
  [[nodiscard]] bool was_heard() const { return was_heard_; }
  /// Empty unless the host has said so. Without it, the request may have run.
  [[nodiscard]] const std::string& refusal() const { return refusal_; }

  /// Called after anything has arrived. It may destroy the pipe.
  std::function<void()> on_news;

 private:
  friend class Pipes;

  wire::Frame& next_frame();
  void receive(wire::Frame& frame);

  Pipes& pipes_;
  Link link_;
  std::uint64_t id_;
  std::uint64_t written_ = 0;
  std::uint64_t consumed_there_ = 0;
  std::string input_;
  size_t input_start_ = 0;
  std::uint64_t received_ = 0;
  std::uint64_t consumed_told_ = 0;
  bool was_heard_ = false;
  bool is_finished_ = false;
  bool is_closed_ = false;
  bool has_shortage_ = false;
  std::optional<bool> confirmed_;
  std::string refusal_;
  std::vector<wire::Trailer> trailers_;
};

/// It must outlive its pipes.
class Pipes {
 public:
  using OnGuest = std::function<void(std::unique_ptr<Pipe>, const wire::Opening&)>;

  /// `first_id` must be random, so that an answer to a shard that has died fits no pipe of its successor.
  explicit Pipes(std::uint64_t first_id) : next_id_(first_id) {}

  std::unique_ptr<Pipe> open(std::uint64_t host, wire::Opening opening);
  void receive(const wire::Parcel& parcel, const OnGuest& on_guest);
  /// All that has been said since the last call, in the order in which it must be sent.
  std::vector<wire::Parcel> take_parcels();

 private:
  friend class Pipe;

  struct Outbox {
    wire::Frames frames;
    size_t bytes = 0;
  };

  void seal(const Link& link, Outbox& outbox);
  void break_link(const Link& link);
  static void tell(const Pipe& pipe);

  std::uint64_t next_id_;
  absl::flat_hash_map<std::uint64_t, Pipe*> pipes_;  // those that are not closed
  std::map<Link, Outbox> outboxes_;
  std::vector<wire::Parcel> parcels_;
};

}  // namespace seawall::detour

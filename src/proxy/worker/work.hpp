// What a restart or a drain would cut if it ended a connection now.
#pragma once

#include <cstdint>
#include <string_view>

namespace seawall::proxy {

struct Work {
  /// In order of the harm.
  enum class Kind : std::uint8_t {
    none,              ///< Or a stream that has no end to wait for.
    backlog,           ///< Bytes that a client has yet to take. A hold adds none to them.
    transfer,          ///< A request or a response that the client can safely ask for again.
    claimed_transfer,  ///< A request that holds a claim, and waits for its client.
    claimed_upload,    ///< One whose application has a part of it, so that a cut loses its outcome.
    outcome,           ///< A request that may change something, and waits for its application.
  };

  [[nodiscard]] bool may_be_cut() const { return kind <= Kind::transfer; }
  explicit operator bool() const { return kind != Kind::none; }
  bool operator<(const Work& other) const { return kind < other.kind; }

  Kind kind = Kind::none;
  std::string_view key;  ///< Of a claim. It lasts until the loop runs again.
};

}  // namespace seawall::proxy

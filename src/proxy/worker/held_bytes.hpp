// The memory that a worker spends on bodies. Once it has run out, a reserve serves the sources that hold
// little, so that no few of them can shut the others out.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "base/address.hpp"

namespace seawall::proxy {

struct Context;

struct BodyMemory {
  size_t held = 0;
  size_t in_reserve = 0;
  bool is_last_room_taken = false;                   ///< See DecoderMemory::follow().
  absl::flat_hash_map<IpAddress, size_t> by_source;  ///< Of large bodies.
  absl::flat_hash_map<IpAddress, size_t> small_by_source;
};

/// One body's part.
class HeldBytes {
 public:
  /// Without a client, it has no claim on the reserve.
  explicit HeldBytes(Context& context, const std::optional<IpAddress>& client = std::nullopt);
  HeldBytes(const HeldBytes&) = delete;
  HeldBytes& operator=(const HeldBytes&) = delete;
  ~HeldBytes() { release(); }

  /// What is held by choice gives way first, and a source may hold only as much as it leaves to the others.
  enum class Need : std::uint8_t { must_hold, can_do_without };

  /// False if the worker holds too much to let this body grow further. Small bodies fit, unless their source
  /// has thousands.
  bool grow_to(size_t bytes, Need need = Need::must_hold);

 private:
  void release();
  /// Where a body of its size is counted.
  absl::flat_hash_map<IpAddress, size_t>& by_source();

  BodyMemory& memory_;
  std::optional<IpAddress> source_;
  size_t own_ = 0;
  bool is_in_reserve_ = false;
};

}  // namespace seawall::proxy

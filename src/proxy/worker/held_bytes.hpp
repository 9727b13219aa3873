// The memory that a gateway spends on bodies. Once it has run out, a reserve serves the sources that hold
// little, so that no few of them can shut the others out.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "base/address.hpp"
#include "proxy/worker/usage.hpp"

namespace seawall::proxy {

struct Context;

/// One shard's own counts.
struct BodyMemory {
  size_t held = 0;
  size_t told = 0;               ///< What the other shards take that to be.
  size_t freed_by_decoders = 0;  ///< Since free pages were last given back to the system.
  absl::flat_hash_map<IpAddress, size_t> small_by_source;
};

/// One body's part.
class HeldBytes {
 public:
  /// Without a client, it has no claim on the reserve.
  explicit HeldBytes(Context& context, const std::optional<IpAddress>& client = std::nullopt);
  HeldBytes(const HeldBytes&) = delete;
  HeldBytes& operator=(const HeldBytes&) = delete;
  ~HeldBytes();

  /// What is held by choice gives way first, and a source may hold only as much as it leaves to the others.
  enum class Need : std::uint8_t { must_hold, can_do_without };

  /// False if the gateway holds too much to let this body grow further. Small bodies fit, unless their source
  /// has thousands.
  bool grow_to(size_t bytes, Need need = Need::must_hold);
  /// The same without the reserve, and without growing.
  [[nodiscard]] bool would_fit(size_t bytes, Need need = Need::must_hold) const;

 private:
  void count(size_t bytes, bool is_in_reserve);
  [[nodiscard]] size_t held_by_others() const;
  /// What its source would hold in bodies that are small, or large, as this one then is.
  [[nodiscard]] size_t of_source_with(size_t bytes) const;

  BodyMemory& memory_;
  Usage& usage_;
  std::optional<IpAddress> source_;
  size_t own_ = 0;
  bool is_in_reserve_ = false;
};

}  // namespace seawall::proxy

// The controllers' replicated state, and which of them leads.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/tagged.hpp"
#include "config/mesh_config.hpp"
#include "store/epoch.hpp"

namespace seawall::store {

/// One spell of leadership. A later leader always has a higher term, so it serves as a fencing token.
using Term = Tagged<struct TermTag, std::uint64_t>;

struct Entry {
  std::string key;
  std::string value;
};

constexpr size_t kMaxWriteBytes = size_t{8} << 20;

/// For an operator, while Store::takes_writes() is false.
constexpr const char* kUnsafeToWrite =
    "with most gateways and a controller away, a write could be lost; bring them back, or take either out of "
    "mesh.toml";

/// Applied whole or not at all. It may touch a key once, and hold 1,000 operations.
struct Write {
  std::vector<Entry> puts;
  std::vector<std::string> erases;
  std::vector<std::pair<std::string, std::string>> range_erases;  ///< From the first key up to the second.
};

/// Callbacks run on the loop. Calls in flight together may take effect in any order.
class Store {
 public:
  virtual ~Store() = default;

  /// Called with a term when this controller starts to lead, and with nothing when it stops. A new leader
  /// reads its state afresh, and sees every write of earlier terms that will ever take effect.
  virtual void on_leadership(std::function<void(std::optional<Term>)> handler) = 0;
  [[nodiscard]] virtual std::optional<Term> term() const = 0;
  /// No term is lower since the store last started from a disk, which may have been old or empty.
  [[nodiscard]] virtual Term first_term() const { return {}; }
  [[nodiscard]] virtual Epoch epoch() const { return {}; }
  /// Who leads, as far as this controller knows.
  [[nodiscard]] virtual std::optional<config::NodeId> leader() const = 0;

  /// Every entry whose key starts with `prefix`, in key order, and confirmed by a quorum after this call
  /// began. Nothing if no quorum answered. Any controller may read.
  virtual void read(const std::string& prefix,
                    std::function<void(std::optional<std::vector<Entry>>)> done) = 0;

  /// False while too few gateways and controllers are there for a write to be safe. Writes then wait.
  [[nodiscard]] virtual bool takes_writes() const { return true; }
  /// Takes effect only while `term` is the newest. After `false` the outcome is unknown and the term is over.
  virtual void write(Term term, Write write, std::function<void(bool committed)> done) = 0;
};

}  // namespace seawall::store

// The trait values that an operator is shown: those that have outgrown their baseline, and the busiest. It
// decides nothing.
//
// Only digests are counted. Once one is listed here, the shards are asked for its text.
#pragma once

#include <map>

#include "admission/cap.pb.h"
#include "admission/fairness/baseline.hpp"

namespace seawall::admission {

class TraitWatch {
 public:
  struct Value {
    TraitValue value;
    std::optional<std::string> text;  ///< A client's own bytes, so it need not be UTF-8.
    Baseline::Rates rates;            ///< Over the whole mesh.
  };

  explicit TraitWatch(const Baseline& baseline) : baseline_(baseline) {}

  /// `news` is this gateway's own.
  void review(const News& news, Instant now);
  [[nodiscard]] std::vector<TraitValue> unnamed() const;
  void name(TraitValue value, const std::string& text);

  /// A few for each trait, the greatest excess first, with room or without. Each has its text.
  [[nodiscard]] std::vector<Value> outgrown(Instant now) const;
  /// A value gets its text from the next request here that has it, so ask again a second later.
  std::vector<Value> busiest(Trait trait, size_t count, Instant now);
  [[nodiscard]] Baseline::Rates rates(TraitValue value, Instant now) const {
    return baseline_.rates(value, now);
  }

 private:
  struct Watched {
    std::optional<std::string> text;
    bool is_outgrown = false;
    Instant wanted_until;
  };

  const Baseline& baseline_;
  std::map<TraitValue, Watched> watched_;
};

}  // namespace seawall::admission

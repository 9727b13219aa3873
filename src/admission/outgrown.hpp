// The trait values that have outgrown their baseline, for reports. It decides nothing.
//
// Only digests are counted. Once one is listed here, the shards are asked for its text.
#pragma once

#include <map>

#include "admission/baseline.hpp"
#include "admission/cap.pb.h"

namespace seawall::admission {

class Outgrown {
 public:
  struct Value {
    TraitValue value;
    std::string text;       ///< A client's own bytes, so it need not be UTF-8.
    Baseline::Rates rates;  ///< Over the whole mesh.
  };

  /// `news` is this gateway's own.
  void review(const News& news, const Baseline& baseline, Instant now);
  [[nodiscard]] std::vector<TraitValue> unnamed() const;
  void name(TraitValue value, const std::string& text);

  /// A few for each trait, the greatest excess first.
  [[nodiscard]] std::vector<Value> list(const Baseline& baseline, Instant now) const;

 private:
  std::map<TraitValue, std::optional<std::string>> texts_;
};

}  // namespace seawall::admission

// A shard's use of the Histories: it weighs requests by them, and counts what its next summary will add.
#pragma once

#include "admission/fairness/histories.hpp"
#include "admission/summary.hpp"
#include "admission/tallies.hpp"

namespace seawall::admission {

class Weigher {
 public:
  explicit Weigher(const Histories& histories) : histories_(histories) {}

  [[nodiscard]] SourceId source_for(const IpAddress& client, Instant now) const {
    return histories_.source_for(client, now);
  }

  /// The greater of its source's weight and its traits'. It counts the request, and sets its standing.
  Weight weigh(Request& request, const Allowance& allowance, Random& random, Instant now);
  /// What has become of a request that was given this weight.
  void count(const Request& request, Weight weight, const Activity& activity);
  /// In place of weigh(), for one that a rule has dropped.
  void count_blocked(Request& request, Instant now);
  /// Takes those of `unnamed` that the request has off that list, and notes their texts.
  void name(const Request& request, const TraitTexts& texts, std::vector<TraitValue>& unnamed);

  /// It counts the handshake. Nothing for a source that is banned.
  std::optional<Sources::Judgement> weigh_connection(SourceId source, Instant now);
  void count_reset(SourceId source) { ++usage_of(source).resets; }

  /// Moves its counts there.
  void summarize(Summary& summary);

  /// Its refusal closes its connection, so the source's next handshake is not its own doing.
  void count_moved(const Request& request);

 private:
  Usage& usage_of(SourceId source);
  void count_traits(const Traits& traits, const Activity& activity);

  Histories histories_;
  Tallies<SourceId, Usage> usage_;
  Usage unlisted_;
  Tallies<TraitValue, Activity> traits_;
  std::vector<Summary::TraitText> texts_;
};

}  // namespace seawall::admission

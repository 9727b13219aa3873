#pragma once

#include <functional>
#include <span>

#include "base/time.hpp"
#include "rules/rule.hpp"

namespace seawall::rollout {

/// What the site does with what its end of the rule log learns. All are called on the loop, never from the
/// constructor.
struct SiteHooks {
  /// What is staged from now on starts from no rules. The enforced version stays until the next commit.
  std::function<void()> reset;
  /// A few thousand changes at most, which no packet may see yet.
  std::function<void(std::span<const rules::Change>)> stage;
  /// Switches to all that was staged. Packets get the new version from when this returns.
  std::function<void(rules::Version)> commit;
  /// The site may announce until this instant. Once it is past, the site must pass nothing until its
  /// withdrawal has been sent. Before the first call it must neither forward nor announce: it has not caught
  /// up. The instant moves back only when an operator ends an override.
  std::function<void(Instant until)> lease;
};

}  // namespace seawall::rollout

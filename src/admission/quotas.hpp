// Divides a gateway's permits among its shards, any of which may be slow to hear, or frozen. A shard counts
// with the most that it may be holding, so permits reach one shard only after another has let them go.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace seawall::admission {

class Quotas {
 public:
  struct Need {
    double part = 0;        ///< Of the whole. The parts add up to 1.
    bool listening = true;  ///< It has taken up its last quota.
    std::uint32_t held = 0;
    std::uint32_t unread = 0;  ///< What it may go on holding, whatever its quota.
  };

  /// The next quota of each shard. One that is not listening keeps the last.
  const std::vector<std::uint32_t>& divide(std::uint32_t total, std::span<const Need> needs);
  /// The most that all shards together may be holding, until they have taken up those quotas.
  [[nodiscard]] std::uint32_t committed() const;

 private:
  /// The parts of `total`, cut so as to leave each shard what it cannot give up.
  [[nodiscard]] std::vector<std::uint32_t> targets(std::uint32_t total, std::span<const Need> needs) const;

  std::vector<std::uint32_t> quotas_;
  std::vector<std::uint32_t> committed_;
};

}  // namespace seawall::admission

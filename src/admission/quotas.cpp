#include "admission/quotas.hpp"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

namespace seawall::admission {

std::vector<std::uint32_t> Quotas::targets(std::uint32_t total, std::span<const Need> needs) const {
  std::vector<std::uint32_t> result(needs.size());
  std::vector<bool> stuck(needs.size());
  for (bool settled = false; !std::exchange(settled, true);) {
    double left = total;
    double parts = 0;
    for (size_t shard = 0; shard < needs.size(); ++shard) {
      left -= stuck[shard] ? result[shard] : 0;
      parts += stuck[shard] ? 0 : needs[shard].part;
    }
    double dealt = 0;
    for (size_t shard = 0; shard < needs.size(); ++shard) {
      if (stuck[shard]) continue;
      const double before = std::exchange(dealt, dealt + std::max(left, 0.0) * needs[shard].part / parts);
      const std::uint32_t least = needs[shard].listening ? needs[shard].unread : committed_[shard];
      result[shard] = std::max<std::uint32_t>(std::lround(dealt) - std::lround(before), least);
      stuck[shard] = !needs[shard].listening || result[shard] > std::lround(dealt) - std::lround(before);
      if (stuck[shard]) result[shard] = least;
      settled &= !stuck[shard];
    }
  }
  // It takes no more until it is back within its part.
  for (size_t shard = 0; shard < needs.size(); ++shard) {
    if (stuck[shard]) result[shard] = std::min<double>(result[shard], needs[shard].part * total);
  }
  return result;
}

const std::vector<std::uint32_t>& Quotas::divide(std::uint32_t total, std::span<const Need> needs) {
  quotas_.resize(needs.size());
  committed_.resize(needs.size());
  for (size_t shard = 0; shard < needs.size(); ++shard) {
    if (needs[shard].listening) committed_[shard] = std::max(quotas_[shard], needs[shard].held);
  }
  std::uint32_t free = total - std::min(total, committed());
  const std::vector<std::uint32_t> wanted = targets(total, needs);
  for (size_t shard = 0; shard < needs.size(); ++shard) {
    if (!needs[shard].listening) continue;
    quotas_[shard] = std::min(wanted[shard], committed_[shard] + free);
    const std::uint32_t added = quotas_[shard] - std::min(quotas_[shard], committed_[shard]);
    committed_[shard] += added;
    free -= added;
  }
  return quotas_;
}

std::uint32_t Quotas::committed() const {
  return std::accumulate(committed_.begin(), committed_.end(), 0U);
}

}  // namespace seawall::admission

#include "lab/traffic/merchant.hpp"

#include <numeric>

namespace seawall::lab::traffic {

Merchant::Merchant(const scenario::Merchants& settings, const SourceHost& host, Pool pool, Random random,
                   Clients& clients)
    : host_(host),
      pool_(pool),
      random_(random),
      clients_(clients),
      mean_gap_s_(1 / settings.rps),
      next_s_(settings.start_s + random_.exponential(mean_gap_s_)),
      first_size_(std::ceil(settings.rps / settings.rps_per_connection)) {}

void Merchant::advance(Instant zero, double until_s) {
  for (; next_s_ < until_s; next_s_ += random_.exponential(mean_gap_s_)) {
    Clients::Order order{.due = zero + from_seconds(next_s_),
                         .host = host_,
                         .first_request = pool_.first_number + requests_++,
                         .idle_slots = &idle_};
    if (size_ < pool_.most_connections && (size_ < first_size_ || idle_.empty())) {
      order.slot = pool_.first_number + size_++;
    } else if (!idle_.empty()) {
      order.slot = idle_.front();
      idle_.pop_front();
    } else {
      order.slot = pool_.first_number + requests_ % size_;
      order.idle_slots = nullptr;
    }
    clients_.send(order);
  }
}

std::vector<size_t> Merchant::slots() const {
  std::vector<size_t> slots(size_);
  std::iota(slots.begin(), slots.end(), pool_.first_number);
  return slots;
}

}  // namespace seawall::lab::traffic

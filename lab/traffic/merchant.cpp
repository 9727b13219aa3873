#include "lab/traffic/merchant.hpp"

namespace seawall::lab::traffic {

Merchant::Merchant(const scenario::Merchants& settings, const SourceHost& host, Pool pool, Random random,
                   Clients& clients)
    : host_(host),
      pool_(pool),
      random_(random),
      clients_(clients),
      steady_(settings.steady),
      mean_gap_s_(1 / settings.rps),
      next_s_(settings.start_s + random_.exponential(mean_gap_s_)),
      first_size_(std::ceil(settings.rps / settings.rps_per_connection)) {}

void Merchant::advance(Instant zero, double until_s) {
  for (; next_s_ < until_s; next_s_ += steady_ ? mean_gap_s_ : random_.exponential(mean_gap_s_)) {
    Clients::Order order{.due = zero + from_seconds(next_s_),
                         .host = host_,
                         .first_request = pool_.first_number + requests_++,
                         .idle_slots = &idle_};
    if (size_ < pool_.most_connections && (size_ < first_size_ || (idle_.empty() && !steady_))) {
      order.slot = pool_.first_number + size_++;
    } else if (!idle_.empty() && !steady_) {
      order.slot = idle_.back();
      idle_.pop_back();
    } else {
      order.slot = pool_.first_number + (requests_ - 1) % size_;
      order.idle_slots = nullptr;
    }
    clients_.send(order);
  }
}

bool Merchant::close(Instant end, Instant now) {
  for (; closed_ < size_ && end + from_seconds(closed_ * mean_gap_s_) <= now; ++closed_)
    clients_.send_closing(pool_.first_number + closed_, now);
  return closed_ == size_;
}

}  // namespace seawall::lab::traffic

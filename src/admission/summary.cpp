#include "admission/summary.hpp"

#include <cstring>

namespace seawall::admission {
namespace {

template <class T, class Plain>
concept Is = std::same_as<std::remove_const_t<T>, Plain>;

void visit(auto& each, Is<Summary> auto& summary) {
  each(summary.asked, summary.first_requests, summary.detours, summary.guests, summary.opening, summary.sheds,
       summary.holds_regulars, summary.is_behind, summary.usage, summary.traits, summary.texts,
       summary.opened, summary.closed);
}

void visit(auto& each, Is<Summary::TraitText> auto& named) {
  each(named.value, named.text);
}

void visit(auto& each, Is<Allowance::Service> auto& service) {
  each(service.healthy, service.excess_from, service.places, service.in_flight, service.rate,
       service.most_detours_per_s, service.detours, service.siblings);
}

void visit(auto& each, const std::pair<const size_t, Allowance::Service>& entry) {
  each(entry.first, entry.second);
}

void visit(auto& each, Is<Allowance> auto& allowance) {
  each(allowance.headroom_from, allowance.headroom, allowance.overloaded, allowance.is_mesh_busy,
       allowance.short_of_connections, allowance.short_of_flows, allowance.crowded_by_flows,
       allowance.moving_share, allowance.services, allowance.evicted, allowance.swamped, allowance.is_short,
       allowance.unnamed);
}

struct Encoder {
  void operator()(const auto&... values) { (put(values), ...); }

  template <class T>
  void put(const T& value) {
    if constexpr (std::is_trivially_copyable_v<T>) {
      const auto* first = reinterpret_cast<const std::uint8_t*>(&value);
      bytes.insert(bytes.end(), first, first + sizeof value);
    } else if constexpr (std::ranges::range<T>) {
      put(value.size());
      for (const auto& element : value) put(element);
    } else {
      visit(*this, value);
    }
  }

  Bytes bytes;
};

struct Decoder {
  void operator()(auto&... values) { (get(values), ...); }

  void get(std::map<size_t, Allowance::Service>& services) {
    size_t count = 0;
    for (get(count); count > 0 && !failed; --count) {
      size_t number = 0;
      get(number);
      get(services[number]);
    }
  }

  template <class T>
  void get(T& value) {
    if constexpr (std::is_trivially_copyable_v<T>) {
      failed |= bytes.size() < sizeof value;
      if (failed) return;
      std::memcpy(&value, bytes.data(), sizeof value);
      bytes = bytes.subspan(sizeof value);
    } else if constexpr (std::ranges::range<T>) {
      size_t count = 0;
      for (get(count); count > 0 && !failed; --count) get(value.emplace_back());
    } else {
      visit(*this, value);
    }
  }

  ByteView bytes;
  bool failed = false;
};

Bytes to_bytes(const auto& message) {
  Encoder encoder;
  encoder(message);
  return std::move(encoder.bytes);
}

template <class Message>
std::optional<Message> from_bytes(ByteView bytes) {
  Message message;
  Decoder decoder{bytes};
  decoder(message);
  if (decoder.failed || !decoder.bytes.empty()) return std::nullopt;
  return message;
}

}  // namespace

const Allowance::Service& Allowance::terms(size_t service) const {
  static const Service unknown;
  const auto found = services.find(service);
  return found == services.end() ? unknown : found->second;
}

Weight Allowance::excess_from() const {
  std::optional<Weight> weight;
  for (const auto& [number, service] : services) {
    if (service.healthy) weight = std::max(weight.value_or(0), service.excess_from);
  }
  return weight.value_or(kFlooder);
}

Bytes encode(const Summary& summary) {
  return to_bytes(summary);
}

Bytes encode(const Allowance& allowance) {
  return to_bytes(allowance);
}

std::optional<Summary> decode_summary(ByteView bytes) {
  return from_bytes<Summary>(bytes);
}

std::optional<Allowance> decode_allowance(ByteView bytes) {
  return from_bytes<Allowance>(bytes);
}

}  // namespace seawall::admission

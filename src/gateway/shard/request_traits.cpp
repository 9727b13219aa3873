#include "gateway/shard/request_traits.hpp"

#include <absl/base/internal/endian.h>
#include <fmt/format.h>
#include <sodium.h>

#include <bit>

#include "proxy/http/route.hpp"

namespace seawall::gateway {
namespace {

using admission::Trait;

/// The names of the fields that the client sent, as far as they fit.
class HeaderOrder {
 public:
  explicit HeaderOrder(const proxy::Head* head) {
    if (head == nullptr) return;
    for (const proxy::Field& field : head->fields) {
      // The gateway's own fields begin with Via.
      if (size_ == text_.size() || field.name == "Via") break;
      if (size_ > 0) text_[size_++] = ' ';
      size_ += field.name.copy(text_.data() + size_, text_.size() - size_);
    }
  }

  [[nodiscard]] std::string_view text() const { return {text_.data(), size_}; }

 private:
  std::array<char, 512> text_;
  size_t size_ = 0;
};

/// The binary digits in two lengths.
struct Shape {
  explicit Shape(const proxy::Query& query) : body(std::bit_width(query.body_bytes)) {
    const std::string_view target = query.head != nullptr ? std::string_view(query.head->target) : "";
    parameters = std::bit_width(target.size() - std::min(target.find('?'), target.size()));
  }

  unsigned body;
  unsigned parameters = 0;
};

std::string_view agent_of(const proxy::Head* head) {
  const std::string* agent = head != nullptr ? head->find("User-Agent") : nullptr;
  return agent != nullptr ? std::string_view(*agent) : "";
}

std::uint64_t network_of(const IpAddress& client) {
  return client.is_v4() ? client.v4() >> 16
                        : std::uint64_t{absl::big_endian::Load32(client.bytes().data())} << 16;
}

}  // namespace

std::uint64_t TraitKey::digest(std::string_view text) const {
  if (text.empty()) return 0;
  std::array<std::uint8_t, crypto_shorthash_BYTES> hash{};
  crypto_shorthash(hash.data(), reinterpret_cast<const std::uint8_t*>(text.data()), text.size(), key_.data());
  return absl::little_endian::Load64(hash.data());
}

std::string_view TraitKey::without_scheme(std::string_view credential) {
  for (const std::string_view scheme : {"Bearer", "Basic", "Token"}) {
    if (!proxy::same_ignoring_case(credential.substr(0, scheme.size()), scheme)) continue;
    const size_t start = credential.find_first_not_of(" \t", scheme.size());
    if (start > scheme.size() && start < credential.size()) return credential.substr(start);
  }
  return credential;
}

admission::Traits RequestTraits::digests() const {
  const std::uint64_t fingerprint = key_.digest(query_.fingerprint);
  const std::uint64_t order = key_.digest(HeaderOrder(query_.head).text());
  const std::uint64_t agent = key_.digest(agent_of(query_.head));
  const Shape shape(query_);
  admission::Traits traits;
  traits.set(Trait::route, key_.digest(query_.service) ^ query_.route);
  traits.set(Trait::shape, shape.parameters << 8 | shape.body);
  traits.set(Trait::credential, key_.account_of(query_.credential));
  traits.set(Trait::fingerprint, fingerprint);
  traits.set(Trait::header_order, order);
  traits.set(Trait::agent, agent);
  traits.set(Trait::software, fingerprint ^ std::rotl(order, 21) ^ std::rotl(agent, 42));
  traits.set(Trait::network, network_of(query_.client));
  return traits;
}

std::string RequestTraits::text_of(Trait trait) const {
  switch (trait) {
    case Trait::route:
      if (query_.head == nullptr) return std::string(query_.service);
      return fmt::format("{} {}", query_.service, proxy::route_text(*query_.head));
    case Trait::shape: {
      const Shape shape(query_);
      return fmt::format("query under {} bytes, body under {}", 1U << shape.parameters, 1U << shape.body);
    }
    case Trait::credential:
      return query_.credential.empty() ? "" : fmt::format("{:016x}", key_.account_of(query_.credential));
    case Trait::fingerprint:
      return std::string(query_.fingerprint);
    case Trait::header_order:
      return std::string(HeaderOrder(query_.head).text());
    case Trait::agent:
      return std::string(agent_of(query_.head));
    case Trait::software:
      return fmt::format("{}; {}; {}", query_.fingerprint, agent_of(query_.head),
                         HeaderOrder(query_.head).text());
    case Trait::network: {
      const std::uint64_t network = network_of(query_.client);
      return query_.client.is_v4() ? fmt::format("{}.{}.0.0/16", network >> 8, network & 0xff)
                                   : fmt::format("{:x}:{:x}::/32", network >> 32, network >> 16 & 0xffff);
    }
    default:
      return "";
  }
}

}  // namespace seawall::gateway

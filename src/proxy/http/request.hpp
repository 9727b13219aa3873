// Turns a client's request head into the one that the application gets.
#pragma once

#include <optional>
#include <string>

#include "base/address.hpp"
#include "proxy/http/message.hpp"
#include "proxy/outcomes.hpp"
#include "proxy/tls/context.hpp"

namespace seawall::proxy {

/// What the gateway knows for certain about a request's connection.
struct Sender {
  IpAddress address;
  Endpoint service;
  bool uses_tls = false;
  std::optional<ClientCertificate> certificate;
  std::vector<IpAddress> hidden_at_home;  ///< Of a guest: the addresses that only its home hides.
};

/// The host and port that the client asks for, unchecked. Empty if it names none.
std::string_view authority_of(const Head& head);

/// Checks the target and Host, removes what only the gateway may say about a client, and says it.
std::optional<Refusal> prepare_request(Head& head, const Sender& sender);

}  // namespace seawall::proxy

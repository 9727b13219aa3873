// What a request shows of its sender: the software, the route and the credential. Clean clients and bots draw
// from one catalogue, so they differ only as far as the scenario says.
#pragma once

#include <span>
#include <string>

#include "base/random.hpp"
#include "lab/scenario/scenario.hpp"
#include "lab/traffic/population.hpp"

namespace seawall::lab::traffic {

struct Software {
  std::string_view agent;
  std::string_view before;  ///< The header lines that it sends before its credential, each with its CRLF.
  std::string_view after;
  std::span<const std::string_view> targets;  ///< A # stands for an identifier.
};

struct Persona {
  /// Null for the one plain kind of client in a scenario without `clients.accounts`.
  const Software* software = nullptr;
  std::uint64_t credential = 0;
  std::uint64_t hello = 0;    ///< As tls::Client takes it.
  std::uint64_t made_up = 0;  ///< If not 0, its agent and its target have this as a word in them.

  /// Clients behind one address differ in `seat`. Browsers use an account's public key, which others use too.
  /// A server has a secret of its own.
  static Persona of_client(const scenario::Clients& clients, const SourceHost& host, std::uint64_t seat);
  /// For one connection.
  static Persona of_bot(const scenario::Attack& attack, const scenario::Clients& clients,
                        const SourceHost& host, Random& random);

  /// `request` picks one of its software's.
  [[nodiscard]] std::string target(std::uint64_t request) const;
  /// The User-Agent line, and those that go before the credential.
  [[nodiscard]] std::string first_headers() const;
};

}  // namespace seawall::lab::traffic

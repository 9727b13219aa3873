#pragma once

#include "proxy/worker/ticket.hpp"

namespace seawall::proxy {

/// For a Context in which no request asks for a verdict.
struct NoAdmitter final : Admitter {
  std::unique_ptr<Ticket> new_ticket() override { return nullptr; }
  std::unique_ptr<Ticket> claim_early(std::string_view, Keyed) override { return nullptr; }
};

}  // namespace seawall::proxy

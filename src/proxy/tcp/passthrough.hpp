// A client's connection to a service with protocol = "tcp". It is admitted as one request that lasts as long
// as it does, and gets a connection of its own to an application.
//
// The gateway cannot know where a message ends. So it passes on only the closes that an end has made, and
// whatever else ends the connection, the death of this process included, resets both ends.
#pragma once

#include "proxy/worker/context.hpp"
#include "proxy/worker/seat.hpp"

namespace seawall::proxy {

class Passthrough final : public ClientConnection {
 public:
  /// When the connection is over it adds its seat to `ended`, and can be destroyed.
  Passthrough(Context& context, std::shared_ptr<Service> service, const Endpoint& client,
              std::unique_ptr<Transport> transport, Seat& seat, std::vector<Seat*>& ended);

 private:
  Task<> run(Seat& seat, std::vector<Seat*>& ended);
  Task<Ending> serve();
  Ending refuse(Refusal refusal, Served served);
  Task<Ending> carry(Stream& application);

  Context& context_;
  std::shared_ptr<Service> service_;
  std::uint16_t client_port_;
  Instant began_ = Clock::now();
  std::optional<Refusal> refusal_;
  std::uint64_t sent_bytes_ = 0;
  Stream client_;
  Task<> task_;
};

}  // namespace seawall::proxy

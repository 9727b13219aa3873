// A client's connection to a service with protocol = "tcp". It is admitted as one request that lasts as long
// as it does, and gets a connection of its own to an application.
//
// The gateway cannot know where a message ends. So it passes on only the closes that an end has made, and
// whatever else ends the connection, the death of this process included, resets both ends.
#pragma once

#include "proxy/tcp/idle_clock.hpp"
#include "proxy/worker/context.hpp"
#include "proxy/worker/seat.hpp"

namespace seawall::proxy {

class Passthrough final : public ClientConnection {
 public:
  /// When the connection is over it adds its seat to `ended`, and can be destroyed.
  Passthrough(Context& context, std::shared_ptr<Service> service, const Endpoint& client, bool is_exempt,
              std::unique_ptr<Transport> transport, Seat& seat, std::vector<Seat*>& ended,
              const parked::Connection* inherited = nullptr, UniqueFd application = {});

  Stream& client() override { return client_; }
  /// It is ignored. No point loses nothing, and the service has a cap and fairness of its own.
  void evict(bool /*must_hurry*/) override {}
  void review(Instant now) override;
  [[nodiscard]] bool is_idle() const override { return false; }
  [[nodiscard]] Work work(Instant begun_before) override;
  [[nodiscard]] Rest rest() override;
  [[nodiscard]] bool park(parked::Connection& state, int& socket) override;

 private:
  Task<> run(Task<Ending> service, std::vector<Seat*>& ended);
  Task<Ending> serve();
  Task<Ending> resume(const parked::Connection& state, UniqueFd socket);
  Task<Ending> link(Stream& application, Endpoint address, Ticket& ticket);
  Task<> deliver_rest();
  Ending refuse(Refusal refusal, Served served);
  /// Once, when its server first replies or either end closes.
  void count(Served served);
  Task<Ending> carry(Stream& application, Ticket& ticket);
  [[nodiscard]] bool is_open() const;
  [[nodiscard]] Instant idle_deadline(Duration timeout) const;
  /// Counts both ends' buffers against its source, until they are empty.
  void watch_buffers(Stream& application);

  Context& context_;
  std::uint16_t client_port_;
  bool is_exempt_;
  bool is_held_up_ = false;  // an end has yet to take what the other has sent
  std::uint64_t route_;      // one for the whole service
  Instant cut_at_ = Fiber::kNever;
  Instant began_ = Clock::now();
  std::optional<Duration> uncounted_wait_;  // for its server to accept
  IdleClock idle_;
  std::optional<Refusal> refusal_;
  std::uint64_t sent_bytes_ = 0;
  Stream client_;
  Stream* application_ = nullptr;  // while they are linked
  Endpoint application_address_;
  Task<> task_;
};

}  // namespace seawall::proxy

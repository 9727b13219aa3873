#include "tests/proxy_support/rig.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <csignal>

#include "proxy/io/socket_transport.hpp"

namespace seawall::test {

namespace wire = proxy::wire;

wire::Setup plain_setup(const std::vector<Endpoint>& applications) {
  wire::Setup setup;
  setup.add_hidden_addresses("10.20.1.23");
  setup.set_idle_timeout_s(600);
  setup.set_application_timeout_s(60);
  wire::Service& service = *setup.add_services();
  service.set_name("pay");
  service.add_endpoints("192.0.2.1:443");
  for (const Endpoint& application : applications) service.add_applications(application.to_string());
  return setup;
}

void use_tls(wire::Setup& setup, const Identity& identity) {
  wire::Service& service = *setup.mutable_services(0);
  service.set_certificate(identity.certificate);
  service.set_key(identity.key);
  service.set_ticket_key(std::string(proxy::kTicketKeyBytes, 't'));
}

class Rig::JudgedTicket final : public proxy::Ticket {
 public:
  explicit JudgedTicket(Rig& rig) : Ticket(rig.decided), rig_(rig) {}
  ~JudgedTicket() override { report({was_sent_ ? Report::Outcome::lost : Report::Outcome::unsent}); }

  void mark_sent(const Endpoint&) override { was_sent_ = true; }
  void report_uploaded() override {}
  void report_silence(const std::optional<Endpoint>&) override {}
  void leave_key_unused(int) override {}
  void report_delivered(Instant /*arrived*/) override {}
  void report_continued() override { report_read(Report::Outcome::continued); }
  void report_received() override { report_read(Report::Outcome::received); }
  [[nodiscard]] bool is_known_read() const override { return is_known_read_; }
  std::function<void(bool)> report_watched() override {
    report({Report::Outcome::watched});
    return [&reports = rig_.reports_](bool is_settled) {
      reports.push_back({is_settled ? Report::Outcome::received : Report::Outcome::lost});
    };
  }
  void report_answered(int, std::optional<std::string> stored) override {
    is_known_read_ = true;
    report({Report::Outcome::answered, std::move(stored)});
  }

 private:
  // The verdict comes in a later turn, as the ledger's would.
  void consider(proxy::Query query) override {
    rig_.queries_.push_back(query);
    post(rig_.loop_, lifetime_.guard([this, query = std::move(query)] {
      proxy::Verdict verdict =
          query.found_no_application ? refusal(proxy::Refusal::no_application, true) : rig_.judge_(query);
      owes_report_ = verdict.kind == proxy::Verdict::Kind::forward;
      decide(std::move(verdict));
    }));
  }

  void report_read(Report::Outcome outcome) {
    if (owes_report_ && !std::exchange(is_known_read_, true)) rig_.reports_.push_back({outcome});
  }

  void report(Report report) {
    if (std::exchange(owes_report_, false)) rig_.reports_.push_back(std::move(report));
  }

  Rig& rig_;
  bool owes_report_ = false;
  bool was_sent_ = false;
  bool is_known_read_ = false;
  Lifetime lifetime_;
};

Rig::Rig(const wire::Setup& setup) {
  std::signal(SIGPIPE, SIG_IGN);
  server_.emplace(
      loop_, static_cast<Admitter&>(*this),
      proxy::Server::Handlers{.on_closed = [](std::uint64_t) {}, .on_sweep = [this](Instant) { ++sweeps_; }});
  server_->set_up(setup);
  thread_ = std::jthread([this] { loop_.run(); });
}

Rig::~Rig() {
  loop_.stop();
  thread_.join();
}

std::unique_ptr<proxy::Ticket> Rig::new_ticket() {
  return std::make_unique<JudgedTicket>(*this);
}

Peer Rig::connect() {
  auto [client, socket] = connected_pair();
  adopt(std::move(socket));
  return std::move(client);
}

void Rig::adopt(UniqueFd socket) {
  fcntl(socket.get(), F_SETFL, O_NONBLOCK);
  with_server([&](proxy::Server& server) {
    server.adopt(next_connection_++, "pay", {client_address, kClientPort},
                 std::make_unique<proxy::SocketTransport>(server.poller(), std::move(socket)));
  });
}

void Rig::judge_with(Judge judge) {
  with_server([&](proxy::Server&) { judge_ = std::move(judge); });
}

void Rig::set_up(const wire::Setup& setup) {
  with_server([&](proxy::Server& server) { server.set_up(setup); });
}

std::vector<proxy::Query> Rig::queries() {
  return with_server([&](proxy::Server&) { return queries_; });
}

size_t Rig::sweeps() {
  return with_server([&](proxy::Server&) { return sweeps_; });
}

std::vector<Report> Rig::all_reports() {
  return with_server([&](proxy::Server&) { return reports_; });
}

std::vector<Report> Rig::await_reports(size_t count) {
  std::vector<Report> reports;
  EXPECT_TRUE(eventually([&] {
    reports = all_reports();
    std::erase_if(reports, [](const Report& report) {
      return report.outcome == Report::Outcome::received || report.outcome == Report::Outcome::continued;
    });
    return reports.size() >= count;
  }));
  reports.resize(count);
  return reports;
}

}  // namespace seawall::test

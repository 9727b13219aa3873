#include "tests/proxy_support/rig.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>

#include "tests/support/paths.hpp"

namespace seawall::test {

namespace wire = proxy::wire;

wire::Setup plain_setup(const std::vector<Endpoint>& applications) {
  wire::Setup setup;
  setup.add_hidden_addresses("10.20.1.23");
  setup.set_idle_timeout_s(600);
  setup.set_application_timeout_s(60);
  wire::Service& service = *setup.add_services();
  service.set_name("pay");
  service.set_endpoint("192.0.2.1:443");
  for (const Endpoint& application : applications) service.add_applications(application.to_string());
  return setup;
}

void use_tls(wire::Setup& setup, const Identity& identity) {
  wire::Service& service = *setup.mutable_services(0);
  service.set_certificate(identity.certificate);
  service.set_key(identity.key);
  service.set_ticket_key(std::string(proxy::kTicketKeyBytes, 't'));
}

Rig::Rig(const wire::Setup& setup, proxy::Crew::Size size)
    : judge_([](const wire::Question&, wire::Ruling& ruling) { ruling.set_proceed(true); }) {
  crew_.emplace(loop_, std::vector<std::string>{program_path("test-worker")}, size, setup,
                proxy::Crew::Handlers{.on_message = std::bind_front(&Rig::on_message, this),
                                      .on_death = [](proxy::WorkerId) {},
                                      .on_closed = [](std::uint64_t) {}});
  thread_ = std::jthread([this] { loop_.run(); });
}

Rig::~Rig() {
  loop_.stop();
  thread_.join();
  EXPECT_EQ(crew_->deaths(), expected_deaths);
}

void Rig::on_message(proxy::WorkerId worker, const wire::FromWorker& message) {
  heard_.MergeFrom(message);
  for (const wire::Question& question : message.questions()) {
    wire::Ruling& ruling = *crew_->outbox(worker)->add_rulings();
    ruling.set_ticket(question.ticket());
    if (question.found_no_application()) {
      ruling.set_refusal(static_cast<std::uint32_t>(proxy::Refusal::no_application));
      ruling.set_move_on(true);
    } else {
      judge_(question, ruling);
    }
  }
}

Peer Rig::connect() {
  auto [client, socket] = connected_pair();
  adopt(std::move(socket));
  return std::move(client);
}

void Rig::adopt(UniqueFd socket) {
  fcntl(socket.get(), F_SETFL, O_NONBLOCK);
  with_crew([&](proxy::Crew& crew) {
    crew.adopt(next_connection_++, "pay", *IpAddress::parse(kClientAddress), std::move(socket));
  });
}

void Rig::judge_with(Judge judge) {
  with_crew([&](proxy::Crew&) { judge_ = std::move(judge); });
}

wire::FromWorker Rig::heard() {
  return with_crew([&](proxy::Crew&) { return heard_; });
}

std::vector<wire::Report> Rig::await_reports(size_t count) {
  std::vector<wire::Report> reports;
  EXPECT_TRUE(eventually([&] {
    const wire::FromWorker all = heard();
    reports.assign(all.reports().begin(), all.reports().end());
    std::erase_if(reports, [](const wire::Report& report) {
      return report.outcome() == wire::Report::RECEIVED || report.outcome() == wire::Report::CONTINUED;
    });
    return reports.size() >= count;
  }));
  reports.resize(count);
  return reports;
}

}  // namespace seawall::test

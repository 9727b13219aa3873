// Random edits of the services, with gateways that reload in any order or skip steps, and controllers that
// may be away. After each step every earlier payment is retried wherever its host leads.
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <random>

#include "base/error.hpp"
#include "ledger/keys/key_registrar.hpp"
#include "ledger/keys/scopes.hpp"

namespace seawall::ledger {
namespace {

const std::vector<std::string> kHosts{"pay.example", "shop.example", "eu.shop.example", "us.shop.example"};
const std::vector<std::string> kListed{"pay.example", "shop.example", "eu.shop.example", "*.shop.example"};
const std::vector<std::string> kAccounts{"[]", "['shop']", "['branch']"};

struct Sketch {
  std::string name;
  size_t address = 1;
  std::set<std::string> hosts;
  std::string accounts = "[]";
  std::string former_lines;
};

struct Plan {
  std::vector<Sketch> services{{.name = "first"}};
  size_t port = 80;

  [[nodiscard]] std::string text() const {
    std::string text = "name = 'trial'\nasn = 64512\nprefixes = ['203.0.113.0/24']\n";
    std::vector<std::string> servers;
    for (const Sketch& one : services) {
      text += fmt::format("[[service]]\nname = '{}'\naddress = '203.0.113.{}'\nport = {}\n", one.name,
                          one.address, port);
      if (!one.hosts.empty()) text += fmt::format("hosts = ['{}']\n", fmt::join(one.hosts, "', '"));
      text += fmt::format("[gateway.service.{}]\naccount_header = {}\n{}\n", one.name, one.accounts,
                          one.former_lines);
      servers.push_back(one.name + " = '10.0.0.9:80'");
    }
    return text + fmt::format(
                      "[[origin]]\nname = 'a'\ncap_rps = 100\napplications = {{ {} }}\n"
                      "[[origin.gateway]]\nname = 'a1'\naddress = '10.0.0.1'\n"
                      "[[controller]]\nname = 'c1'\naddress = '10.0.0.2'\n"
                      "[[site]]\nname = 's1'\naddress = '10.0.0.3'\ncapacity_gbps = 1\n"
                      "[[site.neighbour]]\nname = 't'\ninterface = 't'\nasn = 64600\naddress = "
                      "'198.18.1.1'\nlocal_address = '198.18.1.2'\n",
                      fmt::join(servers, ", "));
  }
};

class Trial {
 public:
  explicit Trial(unsigned seed) : random_(seed), mesh_(config::parse_mesh_config(plan_.text(), "mesh.toml")) {
    for (Gateway& gateway : gateways_) {
      gateway.editions.weigh(KeyEditions::Evidence::enough);
      reload(gateway);
    }
    lead();
  }

  void step() {
    edit();
    for (Gateway& gateway : gateways_) {
      if (pick(3) > 0) reload(gateway);
    }
    if (pick(4) > 0) lead();
    for (const std::string& host : kHosts) payments_.push_back({host});
    for (Payment& payment : payments_) {
      for (int i = 0; i < 2; ++i) send(payment, gateways_[pick(gateways_.size())]);
    }
  }

  [[nodiscard]] size_t count_runs(int runs) const {
    return std::ranges::count(payments_, runs, &Payment::runs);
  }
  [[nodiscard]] bool ran_any_twice() const { return count_runs(0) + count_runs(1) < payments_.size(); }
  [[nodiscard]] const std::string& story() const { return story_; }

 private:
  struct Gateway {
    KeyEditions editions{1};
    config::MeshConfig mesh;
  };
  struct Payment {
    std::string host;
    std::vector<Scope> claimed;
    int runs = 0;
  };

  size_t pick(size_t count) { return random_() % count; }

  void change(Plan& plan) {
    const auto one = plan.services.begin() + pick(plan.services.size());
    const std::string name = fmt::format("service-{}", pick(6));
    const std::string& host = kListed[pick(kListed.size())];
    const auto unlist = [&] {
      std::erase_if(plan.services,
                    [&](Sketch& other) { return other.hosts.erase(host) > 0 && other.hosts.empty(); });
    };
    const std::vector<std::function<void()>> changes{
        [&] { one->name = name; },
        [&] { one->address = 1 + pick(3); },
        [&] { one->accounts = kAccounts[pick(kAccounts.size())]; },
        [&] { one->former_lines.clear(); },
        [&] { one->hosts.insert(host); },
        [&] { one->hosts.clear(); },
        [&] { plan.port = 80 + pick(2); },
        [&] { plan.services.erase(one); },
        unlist,
        [&] {
          unlist();
          plan.services.push_back({name, 1 + pick(3), {host}});
        }};
    changes[pick(changes.size())]();
  }

  /// As an operator does, who adds the lines that `init` asks for, and gives up an edit that it still
  /// refuses.
  void edit() {
    Plan plan = plan_;
    for (size_t count = 1 + pick(3); count > 0 && !plan.services.empty(); --count) change(plan);
    // Nothing in mesh.toml would say which of two default services has a host.
    if (std::ranges::count(plan.services, std::set<std::string>(), &Sketch::hosts) > 1) return;
    for (int tries = 0; tries < 3; ++tries) {
      try {
        config::MeshConfig next = config::parse_mesh_config(plan.text(), "mesh.toml");
        config::check_key_scopes(mesh_, next);
        mesh_ = std::move(next);
        plan_ = plan;
        story_ += "\n" + plan.text().substr(0, plan.text().find("[[origin]]"));
        return;
      } catch (const InputError& error) {
        const std::string refusal = error.what();
        const auto named = std::ranges::find_if(plan.services, [&](const Sketch& one) {
          return refusal.find("these in [gateway.service." + one.name) != std::string::npos;
        });
        if (named == plan.services.end()) return;
        named->former_lines = refusal.substr(refusal.find('\n'));
      }
    }
  }

  void reload(Gateway& gateway) {
    try {
      gateway.editions.check(mesh_);
    } catch (const Error&) {
      return;
    }
    gateway.mesh = mesh_;
    gateway.editions.configure(mesh_, "a");
    story_ += fmt::format("gateway {} reloads\n", &gateway - gateways_.data());
  }

  /// For a moment, or for long enough that ended uses are only read.
  void lead() {
    std::vector<KeyUse> reported;
    for (const Gateway& gateway : gateways_)
      std::ranges::move(gateway.editions.in_use(now_), back_inserter(reported));
    const size_t seconds = 1 + 10 * pick(2);
    for (size_t i = 0; i < seconds; ++i)
      record_ = registrar_.review(record_, reported, 300s, true, now_ += 1s);
    for (Gateway& gateway : gateways_) gateway.editions.follow(record_);
    story_ += fmt::format("a controller leads for {} s\n", seconds);
  }

  void send(Payment& payment, Gateway& gateway) {
    std::vector<const config::Service*> services;
    for (const config::Service& service : gateway.mesh.services) {
      if (config::clients_of(gateway.mesh, service).gets(payment.host)) services.push_back(&service);
    }
    if (services.empty()) return;
    KeyedRequest request{.service = services[pick(services.size())]->name,
                         .fields = "shop:shop\nbranch:branch\n"};
    const KeyEditions::Edition* edition = gateway.editions.admit(request);
    if (edition == nullptr) return;
    if (edition->scopes.front().has_accounts())
      request.account = edition->scopes.front().account_fields.front();
    const auto scopes = scopes_of(*edition, request, payment.host);
    if (!scopes || std::ranges::find_first_of(*scopes, payment.claimed) != scopes->end()) return;
    std::ranges::copy_if(*scopes, back_inserter(payment.claimed), &Scope::always_claims);
    ++payment.runs;
    story_ += fmt::format("payment {} for {} has run {} at {} of gateway {}\n", &payment - payments_.data(),
                          payment.host, payment.runs, request.service, &gateway - gateways_.data());
  }

  std::mt19937 random_;
  Plan plan_;
  config::MeshConfig mesh_;
  std::array<Gateway, 3> gateways_;
  Registrar registrar_;
  KeyRecord record_;
  Instant now_ = Instant() + 1h;
  std::vector<Payment> payments_;
  std::string story_;
};

TEST(RandomEdits, LetNoRetryMissItsKey) {
  size_t paid = 0;
  size_t refused = 0;
  for (unsigned seed = 0; seed < 1000; ++seed) {
    Trial trial(seed);
    for (int step = 0; step < 10; ++step) {
      trial.step();
      ASSERT_FALSE(trial.ran_any_twice()) << "seed " << seed << ":\n" << trial.story();
    }
    paid += trial.count_runs(1);
    refused += trial.count_runs(0);
  }
  EXPECT_GT(paid, 3 * refused);
}

}  // namespace
}  // namespace seawall::ledger

// What the 430 handshakes that 900 million packets forge each second cost a site and a gateway, on virtual
// time. Each target is a twentieth of the default budget that it draws on.
#include "bench/figures.hpp"
#include "tests/flows/forgers.hpp"

namespace seawall::bench {
namespace {

class Run final : public flows::Forgers {
 public:
  void measure(const std::string& kind, int seconds, bool bears_data, Figures& figures) {
    const double before = thread_cpu_seconds();
    const Cost cost = forge(seconds, bears_data);
    const double cores = (thread_cpu_seconds() - before) / seconds;
    const auto row = [&](const char* what) {
      return fmt::format("430 forged handshakes/s {}: {}", kind, what);
    };
    figures.at_least(row("% of real clients served"), 100.0 * cost.real_calls_served / cost.real_calls, 100);
    figures.at_most(row("entries in a site's flow table"), cost.most_site_entries,
                    config.filter.flows / 20.0);
    figures.at_most(row("connections, silent or open"), cost.most_silent + cost.most_open,
                    config.gateway.max_connections / 20.0);
    figures.at_most(row("packets sent for each"), cost.packets_each, 50);
    figures.at_most(row("cores at the site and the gateway together"), cores, 0.1);
  }

 private:
  void TestBody() override {}
};

}  // namespace
}  // namespace seawall::bench

int main() try {
  seawall::bench::Figures figures;
  seawall::bench::Run().measure("without data", 40, false, figures);
  seawall::bench::Run().measure("with data", 400, true, figures);
  figures.print();
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "bench-forgeries: {}\n", error.what());
  return 1;
}

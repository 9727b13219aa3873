// What the lab's own clients and application cost, with the mission's shape of load. nginx stands in for the
// mesh, on three quarters of the cores, in a network namespace of its own.
//
//   bench-lab-traffic [SCALE [KEY=VALUE...]]
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sched.h>

#include <fstream>
#include <thread>

#include "base/error.hpp"
#include "base/network_namespace.hpp"
#include "bench/figures.hpp"
#include "lab/traffic/application_workers.hpp"
#include "lab/traffic/worker.hpp"
#include "lab/traffic/workers.hpp"

namespace seawall::lab::traffic {
namespace {

constexpr double kDefaultScale = 66;
constexpr Duration kWarmUp = 4s;
constexpr Duration kMeasured = 10s;

/// Confines this process, and those that it starts, to the lab's quarter of `cores` or to the rest.
void use_cores(const cpu_set_t& cores, bool for_lab) {
  cpu_set_t chosen{};
  for (int core = 0, seen = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && (seen++ % 4 == 0) == for_lab) CPU_SET(core, &chosen);
  }
  check_errno(sched_setaffinity(0, sizeof chosen, &chosen), "split the cores, of which it needs two");
}

Process start_nginx(const Stage& stage, size_t connections) {
  run_checked({{"openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-noenc",
                "-subj", "/CN=" + stage.server_name, "-keyout", stage.service_ca, "-out", stage.service_ca}});
  write_file(stage.out / "nginx.conf",
             fmt::format(R"(
    daemon off; pid nginx.pid; worker_processes {0}; worker_rlimit_nofile 20000;
    events {{ worker_connections 19900; }}
    http {{
      access_log off; keepalive_timeout 1h; keepalive_requests 1000000; client_body_buffer_size 1m;
      upstream application {{ server {1}; keepalive 4000; keepalive_requests 1000000; }}
      server {{
        listen {2} ssl reuseport backlog=4096; ssl_protocols TLSv1.3; ssl_certificate {3}; ssl_certificate_key {3};
        location / {{
          proxy_pass http://application; proxy_http_version 1.1; proxy_set_header Connection "";
          proxy_redirect off; proxy_max_temp_file_size 0;
        }}
      }}
    }})",
                         2 + connections / 12'000, stage.origins[0].application.to_string(),
                         stage.service.to_string(), stage.service_ca.string()));
  return Process({.arguments = {"nginx", "-p", stage.out, "-c", "nginx.conf", "-e", "nginx.log"},
                  .parent_death_signal = SIGTERM});
}

struct Usage {
  double cpu_s = 0;
  double resident_bytes = 0;
};

/// Of the other processes in this network namespace, by name. nginx's figures show how fast the machine is.
std::map<std::string, Usage> usage_by_name() {
  std::map<std::string, Usage> usage;
  for (const auto& process : std::filesystem::directory_iterator("/proc")) {
    std::error_code not_a_process;
    std::string line;
    if (!std::filesystem::equivalent(process.path() / "ns/net", "/proc/self/ns/net", not_a_process) ||
        !std::getline(std::ifstream(process.path() / "stat"), line)) {
      continue;
    }
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (fields[0] == std::to_string(getpid())) continue;
    usage[fields[1]].cpu_s += (std::stod(fields[13]) + std::stod(fields[14])) / sysconf(_SC_CLK_TCK);
    usage[fields[1]].resident_bytes += std::stod(fields[23]) * getpagesize();
  }
  return usage;
}

void measure(double scale, const scenario::Overrides& overrides) {
  const scenario::Scenario scenario = scenario::parse_scenario(
      "origins = { count = 1, cap_rps = 360000, service_ms = [150, 600] }", "the benchmark", overrides);
  const NetworkNamespace network = NetworkNamespace::create();
  network.configure({"route add local default dev lo"});
  check_errno(setns(network.fd(), CLONE_NEWNET), "enter the benchmark's namespace");
  const Path place = fmt::format("/proc/{}/fd/{}", getpid(), network.fd());
  const TempDirectory directory;
  const Endpoint application{*IpAddress::parse("10.7.0.2"), 8080};
  const Stage stage{.out = directory.path(),
                    .worker_command = {"/proc/self/exe", "worker"},
                    .service = {*IpAddress::parse("203.0.113.10"), 443},
                    .server_name = "pay.test",
                    .service_ca = directory.path() / "service.pem",
                    .clients_namespace = place,
                    .clients_without_timestamps_namespace = place,
                    .origins = {{place, application}},
                    .hidden = {application.address}};
  const size_t connections = initial_connections(scenario, scale);

  cpu_set_t cores;
  check_errno(sched_getaffinity(0, sizeof cores, &cores), "list the cores");
  use_cores(cores, false);
  Process nginx = start_nginx(stage, connections);
  use_cores(cores, true);

  const ApplicationWorkers serving(scenario, scale, 0, stage);
  const Population population(scenario, scale,
                              std::vector<SourceNetwork>{{*Prefix::parse("240.0.0.0/8"), 1}});
  const Instant began = Clock::now();
  Workers workers(scenario, scale, population, stage);
  while (!workers.are_connected()) std::this_thread::sleep_for(100ms);
  fmt::print(stderr, "{} connections opened in {:.1f} s\n", connections, to_seconds(Clock::now() - began));
  for (const auto& [name, usage] : usage_by_name())
    fmt::print(stderr, "  {:18} {:6.0f} µs each\n", name, usage.cpu_s * 1e6 / connections);

  Board& board = workers.board();
  board.zero = Clock::now();
  std::this_thread::sleep_for(kWarmUp);
  auto before = usage_by_name();
  const double due = board.due;
  const double on_time = board.on_time;
  std::this_thread::sleep_for(kMeasured);
  const double requests = board.due - due;
  fmt::print(stderr, "{:.0f} requests/s, {:.2f}% on time\n", requests / to_seconds(kMeasured),
             100 * (board.on_time - on_time) / requests);
  double lab_us = 0;
  for (const auto& [name, usage] : usage_by_name()) {
    const double each_us = (usage.cpu_s - before[name].cpu_s) * 1e6 / requests;
    fmt::print(stderr, "  {:18} {:6.1f} µs a request, {:6.0f} bytes a connection\n", name, each_us,
               usage.resident_bytes / connections);
    if (name != "(nginx)") lab_us += each_us;
  }
  bench::Figures figures;
  figures.at_most("lab_clients_and_application_us_per_request", lab_us, 50);
  figures.print();
  nginx.signal(SIGTERM);
  nginx.wait();
}

}  // namespace
}  // namespace seawall::lab::traffic

int main(int count, char** words) try {
  using namespace seawall::lab::traffic;
  const std::vector<std::string> arguments(words + 1, words + count);
  if (arguments.empty()) {
    measure(kDefaultScale, {});
  } else if (arguments[0] == "worker") {
    return worker_main(arguments.at(1));
  } else {
    measure(std::stod(arguments[0]), {arguments.begin() + 1, arguments.end()});
  }
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}

#include "bench/gateway/testbed.hpp"

#include <sstream>

#include "base/error.hpp"

namespace seawall::bench {
namespace {

void run_in(const NetworkNamespace& network, const std::vector<std::string>& arguments) {
  network.visit([&] { run_checked({arguments}); });
}

/// A /31: `near` is its .0, and `far` its .1.
void join(const NetworkNamespace& near, const std::string& near_name, const NetworkNamespace& far,
          const std::string& far_name, const std::string& subnet) {
  near.configure({fmt::format("link add {} type veth peer name {} netns /proc/{}/fd/{}", near_name, far_name,
                              getpid(), far.fd())});
  near.configure(bring_up(near_name, subnet + ".0/31"));
  far.configure(bring_up(far_name, subnet + ".1/31"));
}

std::string gateway_name(int origin, int gateway) {
  return fmt::format("gateway-{}-{}", origin, gateway);
}

}  // namespace

Testbed::Testbed(int sites, int application_processes) {
  write_file(folder_.path() / "service.pem", identity_.certificate + identity_.key);
  clients_.configure({"route add local 100.64.0.0/10 dev lo"});
  origin_.configure({"address add 10.0.0.250/24 dev lo"});
  for (int i = 0; i < sites; ++i) {
    const NetworkNamespace& site = sites_.emplace_back(NetworkNamespace::create());
    const std::string link = fmt::format("site{}", i);
    join(clients_, link, site, "uplink", fmt::format("172.16.{}", i));
    join(origin_, link, site, "backhaul", fmt::format("10.1.{}", i));
    // Packets as the internet would deliver them: 1,500 bytes at most, with their checksums filled in.
    run_in(clients_, {"ethtool", "-K", link, "tx", "off", "gro", "on"});
    run_in(site, {"ethtool", "-K", "uplink", "tx", "off"});
    clients_.configure({fmt::format("rule add from 100.{}.0.0/16 table {}", 64 + i, 100 + i),
                        fmt::format("route add {} via 172.16.{}.1 table {}", kServiceAddress, i, 100 + i)});
    site.configure({fmt::format("route add default via 172.16.{}.0", i),
                    fmt::format("route add 10.0.0.0/24 via 10.1.{}.0", i)});
  }
  for (int i = 0; i < application_processes; ++i) applications_.start(origin_, run_application);
}

Testbed::~Testbed() {
  if (std::uncaught_exceptions() == 0) return;
  for (const auto& file : std::filesystem::directory_iterator(folder_.path())) {
    if (file.path().extension() == ".log")
      fmt::print(stderr, "{}", run({{"tail", "-v", "-n8", file.path()}}).output);
  }
}

void Testbed::start(const std::string& kind, const NetworkNamespace& network, Command command) {
  command.output = folder_.path() / (kind + ".log");
  network.visit([&] { processes_.emplace(kind, Process(command)); });
}

std::string Testbed::describe_mesh(MeshSize size) const {
  std::string text = fmt::format(
      "name = 'bench'\nasn = 64512\nprefixes = ['203.0.113.0/24']\n"
      "ports = {{ controller_http = 0, gateway_http = 0, site_http = 0 }}\ngateway = {{ workers = {} }}\n"
      "service = [{{ name = 'pay', address = '{}', certificate = '{pem}', key = '{pem}' }}]\n"
      "controller = [{{ name = 'controller', address = '10.0.0.240' }}]\n",
      size.workers, kServiceAddress, fmt::arg("pem", (folder_.path() / "service.pem").string()));
  for (size_t i = 0; i < sites_.size(); ++i) {
    text += fmt::format(
        "[[site]]\nname = 'site-{0}'\naddress = '10.1.{0}.1'\ncapacity_gbps = 100\n[[site.neighbour]]\nname "
        "= 'transit'\n"
        "asn = 64600\naddress = '172.16.{0}.0'\nlocal_address = '172.16.{0}.1'\ninterface = 'uplink'\n",
        i);
  }
  for (int origin = 0; origin < size.origins; ++origin) {
    text +=
        fmt::format("[[origin]]\nname = 'origin-{}'\ncap_rps = 1000000\napplications = {{ pay = ['{}'] }}\n",
                    origin, origin == 0 ? kApplication : "10.0.0.250:9");
    for (int gateway = 0; gateway < size.gateways; ++gateway) {
      text += fmt::format("[[origin.gateway]]\nname = '{}'\naddress = '10.0.0.{}'\n",
                          gateway_name(origin, gateway), 1 + origin * size.gateways + gateway);
    }
  }
  return text;
}

void Testbed::start_seawall(MeshSize size) {
  const Path& folder = folder_.path();
  const Path program = std::filesystem::read_symlink("/proc/self/exe").replace_filename("seawall");
  write_file(folder / "mesh.toml", describe_mesh(size));
  run_checked({{program, "init", folder / "mesh.toml", "--out", folder / "profiles"}});
  const auto node = [&](const std::string& name, const std::string& role) {
    // Every majority still waits for a real sync, and the one disk is spared a third of the writes.
    const Path disk = name.starts_with("gateway-2-") ? memory_.path() : folder / "state";
    return Command{{program, "--config", folder / "profiles" / name, "--state", disk / name, "--runtime",
                    folder / "run" / name, role}};
  };
  start("controller", origin_, node("controller", "controller"));
  for (int origin = 0; origin < size.origins; ++origin) {
    for (int gateway = 0; gateway < size.gateways; ++gateway) {
      Command command = node(gateway_name(origin, gateway), "gateway");
      if (origin == 0 && size.cores)
        command.before_exec = [cores = *size.cores] { sched_setaffinity(0, sizeof cores, &cores); };
      start(origin == 0 ? "gateway" : "voter", origin_, command);
    }
  }
  for (size_t i = 0; i < sites_.size(); ++i)
    start("site", sites_[i], node(fmt::format("site-{}", i), "site"));
}

void Testbed::start_haproxy() {
  origin_.configure({fmt::format("address add {}/32 dev lo", kServiceAddress)});
  write_file(
      folder_.path() / "haproxy.cfg",
      fmt::format("global\n nbthread 1\n maxconn 4000\n"
                  "listen pay\n mode http\n bind {}:443 ssl crt {}\n option forwardfor\n http-reuse always\n "
                  "retries 0\n"
                  " timeout connect 3s\n timeout client 75s\n timeout server 75s\n server application {}\n",
                  kServiceAddress, (folder_.path() / "service.pem").string(), kApplication));
  start("haproxy", origin_, {{"haproxy", "-db", "-f", folder_.path() / "haproxy.cfg"}});
  sites_.at(0).set("ipv4/ip_forward", "1");
}

void Testbed::start_haproxy_alone() {
  start_haproxy();
  sites_[0].configure({fmt::format("route add {} via 10.1.0.0", kServiceAddress)});
  origin_.configure({"route add 100.64.0.0/10 via 10.1.0.1"});
}

void Testbed::start_wireguard(const NetworkNamespace& network, const std::string& name,
                              const std::string& peer_name, const std::string& peer_address) {
  // With one thread it does the most for each second of CPU.
  start("wireguard", network, {{"wireguard-go", "-f", name}, {"GOMAXPROCS=1"}});
  const Path peer_key = folder_.path() / peer_name;
  const std::string public_key = run_checked({{"sh", "-c", "wg pubkey < \"$0\"", peer_key}}).substr(0, 44);
  const Command configure{{"wg", "set", name, "listen-port", "51820", "private-key", folder_.path() / name,
                           "peer", public_key, "endpoint", peer_address + ":51820", "allowed-ips",
                           "0.0.0.0/0"}};
  if (!test::eventually([&] { return run(configure).exit_code == 0; }))
    throw Error("wireguard-go did not start");
  network.configure({fmt::format("link set {} up", name)});
}

void Testbed::start_wireguard_and_haproxy() {
  start_haproxy();
  for (const char* name : {"wg-site", "wg-origin"})
    run_checked({{"sh", "-c", "umask 077; wg genkey > \"$0\"", folder_.path() / name}});
  start_wireguard(sites_[0], "wg-site", "wg-origin", "10.1.0.0");
  start_wireguard(origin_, "wg-origin", "wg-site", "10.1.0.1");
  sites_[0].configure({fmt::format("route add {} dev wg-site", kServiceAddress)});
  origin_.configure({"route add 100.64.0.0/10 dev wg-origin"});
}

std::multimap<std::string, pid_t> Testbed::pids() const {
  std::multimap<std::string, pid_t> pids;
  for (const auto& [kind, process] : processes_) {
    pids.emplace(kind, process.pid());
    if (kind != "gateway") continue;
    std::istringstream children(read_file(fmt::format("/proc/{0}/task/{0}/children", process.pid())));
    for (pid_t child = 0; children >> child;) pids.emplace("worker", child);
  }
  return pids;
}

std::map<std::string, double> Testbed::cpu_seconds() const {
  std::map<std::string, double> seconds;
  for (const auto& [kind, pid] : pids()) {
    clockid_t clock{};
    timespec time{};
    if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0)
      throw Error("a {} has ended", kind);
    seconds[kind] += static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
  }
  return seconds;
}

double Testbed::gateway_memory_bytes() const {
  double bytes = 0;
  for (const auto& [kind, pid] : pids()) {
    if (kind == "gateway" || kind == "worker") bytes += test::resident_bytes(pid);
  }
  return bytes;
}

}  // namespace seawall::bench

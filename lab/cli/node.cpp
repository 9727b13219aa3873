// `seawall-lab node`: one machine's part of a run that spans several.
#include "lab/cli/commands.hpp"
#include "lab/cli/launch.hpp"

namespace seawall::lab::cli {
namespace {

struct Machines {
  std::vector<std::string> addresses;
  int own = 0;
  double start_unix_s = 0;
  bool real_delay = false;
  std::optional<int> witnesses;
  std::vector<std::string> groups;
  Path disks;

  [[nodiscard]] std::vector<Endpoint> endpoints() const {
    std::vector<Endpoint> found;
    for (const std::string& text : addresses) {
      const auto endpoint = Endpoint::parse(text);
      if (!endpoint || !endpoint->address.is_v4() || endpoint->port == 0) {
        throw InputError("--machines takes IPv4 addresses with ports, such as 192.0.2.1:7000, and not \"{}\"",
                         text);
      }
      if (std::ranges::count(found, *endpoint) > 0) throw InputError("--machines names {} twice", text);
      found.push_back(*endpoint);
    }
    if (own < 0 || own >= std::ssize(found))
      throw InputError("--machine must be from 0 to {}", found.size() - 1);
    return found;
  }
};

int play_part(const Launch& launch, const Machines& all) {
  run::LabOptions options = launch.load();
  const auto machines = all.endpoints();
  if (options.policy == model::PolicyName::naive || options.policy == model::PolicyName::playbook) {
    throw InputError("on several machines the policy is planner or static");
  }
  const int count = static_cast<int>(machines.size());
  options.placement = {all.own, count, all.witnesses.value_or(count), all.real_delay};
  if (!all.groups.empty()) options.placement.divide(all.groups);
  if (options.placement.witnesses < 1 || options.placement.witnesses > count) {
    throw InputError("--witnesses must be from 1 to {}", count);
  }
  const double lead_s = all.start_unix_s - to_seconds(std::chrono::system_clock::now().time_since_epoch());
  options.start_unix_s = all.start_unix_s;
  options.rejoins = !options.placement.is_witness() && lead_s <= 0 && -lead_s < options.scenario.duration_s;
  if (!options.rejoins && (std::isnan(lead_s) || lead_s <= 0 || lead_s > 3600)) {
    throw InputError(
        "--start must be within the next hour, in seconds since 1970: try $(($(date +%s) + 90))");
  }
  if (!all.disks.empty()) {
    options.disks = std::filesystem::absolute(all.disks);
    std::filesystem::create_directories(options.disks);
    if (!options.rejoins && !std::filesystem::is_empty(options.disks)) {
      throw InputError("--disks must name an empty directory at the start of a run");
    }
  }
  const size_t lanes =
      world::lanes_for({options.scenario, options.scale, options.flood_scale, options.placement});
  options.trunk =
      run::TrunkSockets::open(machines, all.own, lanes, Clock::now() + from_seconds(std::max(lead_s, 10.0)));
  const history::Exchange exchange{machines, all.own, options.placement.witnesses,
                                   static_cast<std::uint64_t>(all.start_unix_s)};
  const int exit_code = launch.start(std::move(options), [&](run::Lab& lab) {
    lab.play_scenario();
    return 0;
  });
  // The lab's namespaces are gone, and the machines can reach each other as before it began.
  return exit_code != 0 ? exit_code : judge_own_part(launch.out, exchange);
}

}  // namespace

void add_node(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("node", "Run this machine's part of a scenario that spans several");
  const auto launch = add_launch(command);
  const auto all = std::make_shared<Machines>();
  add_file_and_out(command, *launch);
  command
      .add_option("--machines", all->addresses, "ADDRESS:PORT of every machine, in the same order on each")
      ->required()
      ->delimiter(',');
  command.add_option("--machine", all->own, "Which of them this is, from 0")->required();
  command
      .add_option("--start", all->start_unix_s, "Time zero, in seconds since 1970; leave a minute or more")
      ->required();
  command.add_option("--witnesses", all->witnesses,
                     "Only the first so many machines run clients; the others may lose power and rejoin");
  command
      .add_option(
          "--place", all->groups,
          "How many machines each role has, as in clients=4,sites=3,gateways=6,applications+controllers=3")
      ->type_name("ROLE=COUNT")
      ->delimiter(',')
      ->excludes("--witnesses");
  command.add_option("--disks", all->disks, "Keep the nodes' disks here, so that they outlast a power cut");
  command.add_flag("--real-delay", all->real_delay, "Add no delay to the backhaul between machines");
  on_command(command, [launch, all] { return play_part(*launch, *all); });
}

}  // namespace seawall::lab::cli

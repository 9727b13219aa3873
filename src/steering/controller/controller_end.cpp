#include "steering/controller/controller_end.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"
#include "steering/controller/api.hpp"

namespace seawall::steering {
namespace {

std::shared_ptr<const Atlas> load_atlas(const config::SteeringSettings& settings, const Path& folder) {
  auto atlas = std::make_shared<Atlas>();
  if (settings.as_relationships) {
    const Path path = folder / *settings.as_relationships;
    atlas->graph = asmap::Graph(asmap::parse_relationships(asmap::read_map_file(path), path.string()));
  }
  if (settings.prefix_to_as) {
    const Path path = folder / *settings.prefix_to_as;
    atlas->prefixes = asmap::parse_prefix_table(asmap::read_map_file(path), path.string());
  }
  return atlas;
}

}  // namespace

ControllerEnd::ControllerEnd(node::Node& node, store::Store& store, RefuseExport refuse_export,
                             FindAcceptance accepted)
    : services_{node,
                store,
                ThreadPool(node.loop(), 2),
                ThreadPool(node.loop(), 1),
                std::make_shared<Atlas>(),
                std::move(refuse_export),
                std::move(accepted)},
      ticker_(node.loop(), 1s, [this](Instant now) { tick(now); }) {
  try {
    services_.atlas = load_atlas(node.config().steering, node.directories().config);
  } catch (const InputError& error) {
    // The rule log and its quorum must not depend on a downloaded file.
    atlas_error_ = error.what();
    spdlog::error("steering without a map: {}", atlas_error_);
  }
  store.on_leadership([this](std::optional<store::Term> term) { on_leadership(term); });
  node.mesh().on_receive(mesh::Topic::load, std::bind_front(&ControllerEnd::on_report, this));
  node.mesh().on_receive(mesh::Topic::siblings, [this](const mesh::Peer& from, ByteView payload) {
    const auto reach = mesh::decode<wire::Reach>(payload);
    if (reach && from.role == config::Role::gateway) services_.hearsay.on_answer(from.id, *reach);
  });
  node.on_reload([this] { reload_atlas(); });
  add_routes(services_, [this] { return leader_.get(); });
  publish();
}

void ControllerEnd::reload_atlas() {
  services_.planners.run(
      [settings = services_.node.config().steering, folder = services_.node.directories().config] {
        return load_atlas(settings, folder);
      },
      [this](const Outcome<std::shared_ptr<const Atlas>>& loaded) {
        atlas_error_ = loaded.error;
        if (!loaded.value) spdlog::error("steering keeps its old map: {}", atlas_error_);
        services_.atlas = loaded.value.value_or(services_.atlas);
        if (leader_) leader_->reconfigure(Clock::now());
      });
}

void ControllerEnd::on_leadership(std::optional<store::Term> term) {
  leader_.reset();
  term_.reset();
  reading_ = false;
  if (!term) return;
  term_.emplace();
  take_over();
}

void ControllerEnd::take_over() {
  reading_ = true;
  services_.store.read(
      std::string(kStateKey), term_->guard([this](const std::optional<std::vector<store::Entry>>& entries) {
        reading_ = false;
        if (!entries || !services_.store.term()) return;
        try {
          const auto stored =
              entries->empty() ? nlohmann::json() : nlohmann::json::parse(entries->front().value);
          leader_ = std::make_unique<Leader>(services_, *services_.store.term(), stored);
        } catch (const std::exception& error) {
          spdlog::error("not steering, and sites keep their orders: cannot read the stored state: {}",
                        error.what());
          term_.reset();
        }
      }));
}

void ControllerEnd::on_report(const mesh::Peer& from, ByteView payload) {
  if (!leader_ || from.role != config::Role::site) return;
  const auto report = mesh::decode<wire::Report>(payload);
  if (report) leader_->on_report(from.id, *report, Clock::now());
}

void ControllerEnd::tick(Instant now) {
  services_.hearsay.tick(leader_ != nullptr);
  if (leader_) return leader_->tick(now);
  if (term_ && !reading_) take_over();
}

void ControllerEnd::publish() {
  services_.node.add_needs([this] {
    if (!leader_) return std::vector<std::string>{};
    auto needs = leader_->scheduler().stale_sites(leader_->scheduler().state().drained, Clock::now());
    for (const config::Machine* machine : services_.node.config().machines()) {
      if (services_.hearsay.is_deaf(machine->id))
        needs.push_back(fmt::format("a way to {}, which gateways reach, and which may need the new mesh.toml",
                                    machine->name));
    }
    return needs;
  });
  services_.node.add_status("steering", [this] {
    http::Json status{{"map_networks", services_.atlas->graph.size()},
                      {"map_prefixes", services_.atlas->prefixes.size()}};
    if (!atlas_error_.empty()) status["map_error"] = atlas_error_;
    if (!leader_) return status;
    status["mode"] = to_string(leader_->scheduler().mode());
    status["missed_share"] = leader_->scheduler().measured().missed_share;
    return status;
  });
  services_.node.add_metrics([this](node::Metrics& metrics) {
    metrics.gauge("steering_map_error", "Whether a configured map file could not be read.",
                  atlas_error_.empty() ? 0 : 1);
    if (!leader_) return;
    const Scheduler& scheduler = leader_->scheduler();
    const Forecast now = scheduler.measured();
    const ExportActions orders = scheduler.state().orders(scheduler.layout());
    metrics.gauge("steering_missed_share", "Clean requests estimated to be late because of full sites.",
                  now.missed_share);
    for (size_t site = 0; site < scheduler.layout().sites.size(); ++site) {
      const Layout::Site& about = scheduler.layout().sites[site];
      const auto withdrawn = std::ranges::count(about.links, ExportAction::withdraw,
                                                [&](LinkIndex link) { return orders[link]; });
      metrics.gauge("site_utilisation", "Offered load over capacity, at the tightest limit.",
                    now.utilisation[site], {{"site", about.name}});
      metrics.gauge("site_machines_in_service", "Machines that are up and not drained.",
                    leader_->sites()[site].in_service(leader_->drained_machines(), Clock::now()),
                    {{"site", about.name}});
      metrics.gauge("site_withdrawn_links", "Neighbours that the site is told to withdraw from.",
                    static_cast<double>(withdrawn), {{"site", about.name}});
    }
  });
}

}  // namespace seawall::steering

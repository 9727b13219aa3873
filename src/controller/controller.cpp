#include "controller/controller.hpp"

#include "admission/cap/registry.hpp"
#include "controller/call_routing.hpp"
#include "controller/dashboard.hpp"
#include "controller/heap_trimmer.hpp"
#include "controller/status_board.hpp"
#include "flows/controller_end.hpp"
#include "ledger/controller_end.hpp"
#include "rollout/controller_end.hpp"
#include "steering/controller/controller_end.hpp"
#include "store/etcd_store.hpp"

namespace seawall::controller {

void run(const node::Directories& directories, store::Force force) {
  node::Node node(config::Role::controller, directories);
  const HeapTrimmer heap_trimmer(node.loop());
  store::EtcdStore store(node, force);
  flows::ControllerEnd flows(node.loop(), node.mesh(), node.config());
  ledger::ControllerEnd ledger(node, store);
  admission::add_registry(node);
  const rollout::ControllerEnd rules(node, store);
  steering::ControllerEnd steering(node, store,
                                   std::bind_front(&rollout::ControllerEnd::refuse_export, &rules),
                                   std::bind_front(&rollout::ControllerEnd::accepted, &rules));
  attacks::ControllerEnd attacks(node, store, [&] { return steering.scheduler(); });
  const StatusBoard status_board(node, store, attacks);
  serve_dashboard(node.api());
  route_calls(node, store);
  node.notify_ready();
  node.run();
}

}  // namespace seawall::controller

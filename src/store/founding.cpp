#include "store/founding.hpp"

#include <spdlog/spdlog.h>

#include "base/error.hpp"

namespace seawall::store {

Founding::Founding(node::Node& node) {
  node.api().add_json("GET", kFoundingPath, [this](const http::Request&) { return describe(); });
  node.api().add_json("POST", kFoundingPath, [this](const http::Request& request) {
    take_order(request);
    return describe();
  });
  node.add_needs([this] {
    const std::string what = waits_for();
    return what.empty() ? std::vector<std::string>{} : std::vector{"a store, and waits for " + what};
  });
}

void Founding::update(View view) {
  view_ = std::move(view);
  if (view_.is_serving) order_.reset();
  const std::string what = waits_for();
  if (std::exchange(logged_, what) != what && !what.empty())
    spdlog::warn("this controller has no store, and waits for {}", what);
}

void Founding::take_order(const http::Request& request) {
  const http::Json fields = request.json();
  if (order_ || !view_.are_all_blank) return;
  const bool force = fields.value("force", false);
  if (!force && view_.is_remembered)
    throw InputError("the gateways know an earlier store of this mesh, so founding another needs force");
  if (!force && !fields.value("new_mesh", false))
    throw InputError("this mesh may have had a store, so founding one needs force");
  spdlog::warn("{} founds {}", request.user, force ? "a store in place of the lost one" : "the mesh");
  order_ = force ? Order::replacement : Order::new_mesh;
}

std::string Founding::waits_for() const {
  if (view_.has_store) return "";
  if (!view_.absent.empty()) return fmt::format("{}, which may hold one", fmt::join(view_.absent, " and "));
  if (order_ || !view_.are_all_blank) return "";
  return view_.is_remembered ? "a controller that holds the mesh's store, or for `seawall found --force`"
                             : "`seawall found`";
}

http::Json Founding::describe() const {
  const char* state = view_.are_all_blank ? "blank" : "waiting";
  if (view_.has_store) state = "founded";
  if (order_) state = "founding";
  return {{"state", state}, {"waits_for", waits_for()}};
}

}  // namespace seawall::store

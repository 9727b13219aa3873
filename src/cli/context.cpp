#include "cli/context.hpp"

#include <absl/strings/ascii.h>
#include <sys/stat.h>
#include <unistd.h>

#include <thread>

#include "base/replace_file.hpp"
#include "http/client.hpp"
#include "identity/profile.hpp"

namespace seawall::cli {
namespace {

constexpr Duration kCallTimeout = 120s;
constexpr Duration kGlanceTimeout = 2s;
/// Long enough for an election.
constexpr Duration kRetryPeriod = 10s;

http::Request make_request(const std::string& method, const std::string& path, const http::Query& query,
                           const http::Json& body) {
  return {.method = method, .path = path, .query = query, .body = body.is_null() ? "" : http::to_text(body)};
}

std::string error_in(const http::Response& response) {
  const http::Json body = http::Json::parse(response.body, nullptr, false);
  return body.is_object() ? body.value("error", response.body) : response.body;
}

http::Response require_success(http::Response response) {
  if (response.status / 100 == 2) return response;
  if (response.status / 100 == 4) throw InputError("{}", error_in(response));
  throw Error("{}", error_in(response));
}

/// A controller answers /v1/status by what it hears itself, which is little if it is cut off. Returns how
/// many nodes it hears in that case, and nothing for an answer that speaks for the mesh.
std::optional<size_t> partial_view(const http::Request& request, const http::Response& response) {
  if (request.path != "/v1/status" || response.status != 200) return std::nullopt;
  const http::Json mesh = http::Json::parse(response.body);
  const auto count_up = [](const http::Json& nodes) -> size_t {
    return std::ranges::count_if(nodes, [](const http::Json& node) { return node.value("up", false); });
  };
  size_t heard = count_up(mesh.at("controllers"));
  if (!mesh.at("leader").is_null() && 2 * heard > mesh.at("controllers").size()) return std::nullopt;
  for (const http::Json& origin : mesh.at("origins")) heard += count_up(origin.at("gateways"));
  return heard + count_up(mesh.at("sites"));
}

}  // namespace

struct Context::Connection {
  std::vector<std::pair<std::string, http::Client>> controllers;  // the last to answer comes first
};

Context::Context() = default;
Context::~Context() = default;

Context::Connection& Context::connection() {
  if (!connection_) {
    const auto profile = identity::Profile::load(directories.config);
    if (!is_user(profile.self.role)) {
      throw InputError("{} is a node's profile; point --config at a user's, such as admin",
                       directories.config.string());
    }
    connection_ = std::make_unique<Connection>();
    for (const config::Controller& controller : profile.mesh.controllers) {
      const Endpoint endpoint{controller.address, profile.mesh.ports.api};
      connection_->controllers.emplace_back(fmt::format("{} ({})", controller.name, endpoint.to_string()),
                                            http::Client(endpoint, profile.folder));
    }
  }
  return *connection_;
}

void Context::shun_abandoned_stores() {
  auto& controllers = connection().controllers;
  if (controllers.size() == 1) return;
  const http::Json::json_pointer field("/store/founded_unix_ms");
  std::map<std::string, std::uint64_t> founded;
  std::uint64_t latest = 0;
  for (auto& [name, client] : controllers) {
    const auto node =
        http::Json::parse(client.send({"GET", "/v1/node"}, kGlanceTimeout).body, nullptr, false);
    if (node.contains(field)) latest = std::max(latest, founded[name] = node.at(field));
  }
  std::erase_if(controllers, [&](const auto& controller) {
    return founded.contains(controller.first) && founded[controller.first] < latest;
  });
}

http::Response Context::call_raw(const http::Request& request) {
  if (request.body.size() > http::kMaxBodyBytes) {
    throw InputError("a call may carry at most {} MiB", http::kMaxBodyBytes >> 20);
  }
  auto& controllers = connection().controllers;
  for (const Instant deadline = Clock::now() + kRetryPeriod;; std::this_thread::sleep_for(200ms)) {
    std::string failures;
    bool any_is_up = false;
    std::map<size_t, http::Response> partial_views;
    for (auto& controller : controllers) {
      http::Response response = controller.second.send(request, kCallTimeout);
      if (const auto heard = partial_view(request, response)) {
        partial_views.emplace(*heard, std::move(response));
        continue;
      }
      if (response.status != 0 && response.status != 503) {
        std::swap(controller, controllers.front());
        return require_success(std::move(response));
      }
      any_is_up |= response.status != 0;
      failures += fmt::format("\n  {}: {}", controller.first, error_in(response));
    }
    if (!partial_views.empty()) return partial_views.rbegin()->second;
    if (!any_is_up || Clock::now() > deadline) throw Error("no controller could answer{}", failures);
  }
}

http::Json Context::call(const std::string& method, const std::string& path, const http::Query& query,
                         const http::Json& body) {
  return http::Json::parse(call_raw(make_request(method, path, query, body)).body);
}

http::Json Context::call_local(const std::string& method, const std::string& path, const http::Query& query,
                               const http::Json& body) const {
  const Path socket = directories.runtime / node::kApiSocket;
  http::Response response = http::Client(socket).send(make_request(method, path, query, body), kCallTimeout);
  if (response.status == 0) {
    const bool is_shut_out = ::access(socket.c_str(), W_OK) != 0 && errno == EACCES;
    throw Error(
        "no daemon answers at {}; {}", socket.string(),
        is_shut_out ? "run this with sudo" : "start it, or give its folder as in `seawall --runtime FOLDER`");
  }

  return http::Json::parse(require_success(std::move(response)).body);
}

void Context::save(const std::string& file, std::string_view text) const {
  if (file == "-") return fmt::print("{}", text);
  struct stat old{};
  replace_file(file, text, ::stat(file.c_str(), &old) == 0 ? 0600 | (old.st_mode & 0066) : 0644);
  print({{"file", file}}, [] {});
}

void Context::print(const http::Json& value, const std::function<void()>& for_people) const {
  json ? fmt::print("{}\n", http::to_text(value, 2)) : for_people();
}

void print_table(const Table& rows) {
  std::vector<size_t> widths;
  for (const auto& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column)
      widths[column] = std::max(widths[column], row[column].size());
  }
  for (const auto& row : rows) {
    std::string line;
    for (size_t column = 0; column < row.size(); ++column)
      line += fmt::format("{:{}}  ", row[column], widths[column]);
    // What other users wrote must not drive this terminal. In UTF-8, the second set of controls begins with
    // C2.
    for (size_t at = 0; at + 1 < line.size(); ++at) {
      if (line[at] == '\xc2' && (line[at + 1] & 0xe0) == 0x80) line.replace(at, 2, "  ");
    }
    std::ranges::replace_if(line, absl::ascii_iscntrl, ' ');
    absl::StripTrailingAsciiWhitespace(&line);
    fmt::print("{}\n", line);
  }
}

void print_tables(const std::vector<Table>& tables) {
  for (const Table& table : tables) {
    if (table.empty()) continue;
    fmt::print("\n");
    print_table(table);
  }
}

}  // namespace seawall::cli

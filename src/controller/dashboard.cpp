#include "controller/dashboard.hpp"

namespace seawall::embedded {
std::string_view dashboard_index_html();
std::string_view dashboard_style_css();
std::string_view dashboard_main_js();
std::string_view dashboard_attacks_js();
std::string_view dashboard_clients_js();
std::string_view dashboard_map_js();
std::string_view dashboard_panels_js();
std::string_view dashboard_draw_js();
}  // namespace seawall::embedded

namespace seawall::controller {

void serve_dashboard(http::Router& router) {
  const auto serve = [&](const char* path, const char* type, std::string_view content) {
    router.add("GET", path, [type, content](const http::Request&, const http::Respond& respond) {
      respond({.content_type = std::string(type) + "; charset=utf-8", .body = std::string(content)});
    });
  };
  serve("/", "text/html", embedded::dashboard_index_html());
  serve("/style.css", "text/css", embedded::dashboard_style_css());
  serve("/main.js", "text/javascript", embedded::dashboard_main_js());
  serve("/attacks.js", "text/javascript", embedded::dashboard_attacks_js());
  serve("/clients.js", "text/javascript", embedded::dashboard_clients_js());
  serve("/map.js", "text/javascript", embedded::dashboard_map_js());
  serve("/panels.js", "text/javascript", embedded::dashboard_panels_js());
  serve("/draw.js", "text/javascript", embedded::dashboard_draw_js());
}

}  // namespace seawall::controller

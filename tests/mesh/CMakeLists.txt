seawall_tests(mesh_tests mesh)
